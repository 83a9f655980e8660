# One TIME for a script on several shards

It is model-made. [The bug](bugs/script-time-repeats-without-a-common-key.md) says how this showed.

## The problem

A script across shards needs its `TIME` before it has any lock, since the time may name its keys. Its shards go on running other scripts.
Earlier pages said that those would all have to wait for its commit. That guess was wrong: it is enough to check afterwards, as is done for keys.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Stop a shard's scripts from the fetch to the commit | One slow transaction stalls every rate limiter of the shard |
| Put the shard's id into the time | Microseconds have no room for it |
| Each prepare must bring the shard's latest time | Exact. But on a shard with a script in every millisecond none would ever pass |
| That, with a time that lies some milliseconds ahead | It passes, but `TIME` is then not the date, most of all in a stall. Gateways would still refuse each other |
| Always lock the keys at the fetch | A saved round more for every such script, and times could still repeat |
| **Claim the time at the prepare. The first attempt must bring the latest. A later one has its keys locked, and needs only a free time** | Nothing waits, and the second attempt passes as a rule |

With its keys locked from the fetch on, no other script can see or change them. So any order between the two is right, and only a repeat is wrong.

## Keeping times apart

- A shard's own scripts get even times, and transactions odd ones. So a shard need not remember its own, and its busiest script cannot starve a transaction.
- A leader remembers the claims of the last 10 s, and 4,096 at most. It refuses any that are older, or from before its term.
- Clocks have whole milliseconds, so most transactions would claim the first microsecond of one. A fetch therefore offers a random one. That goes by the millisecond and not by the last reading, or each claim would push the clock further ahead.

## Figures

`script_time_without_a_common_key` is the worst case: eight clients, whose scripts all read `TIME` in one shard. It ran in turn on four cores that others used too, so the rates say little.

| | Calls in 10 s | Times given twice |
|---|---|---|
| Release 0.10 | 20,899; 11,450 | 97; 473 |
| With claims | 9,845; 10,078; 14,391 | 0; 0; 0 |
