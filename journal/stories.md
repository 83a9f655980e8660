# Stories beside seeds

## The problem

`TestRareSeeds` replayed seven seeds that had each found a bug in about 100,000. A seed means the same run only for the same source, and with two of the
fixes taken out the test still passed. `replica` had about 10% of its statements covered by its own tests. And quorum reads had just arrived with a dozen rules,
most of which matter only when one particular majority is asked at one particular moment.

## Options

| Option | For | Against |
|---|---|---|
| More stories inside the seeded simulation | Whole nodes, and the checker judges | The planner and the gateway's choice of voters are in the way of an exact moment. |
| Scripts that print every message, as etcd's do | Shows everything | Every change in when an append is sent rewrites every file, and then nobody reads the diff |
| **Scripts that print outcomes,** on hosts with real rosters and a real router | A stale read is one changed line. All run in under a second | A second, small stand-in for `node`, and a disk in memory |

Only the last was built. With it `replica` has 91% of its statements covered without a seed.

## What the planted bugs taught

A story that prints the right thing may still test nothing. Three of the first 39 mutants survived, each because another rule hid it. A replica that is polled for the first time
attests that every key may have been written at its applied index, so a value from a replica further behind was refused for that reason, and not for its epoch. Two stories about workers
never used one, since a leader caches the rows that it writes. Hence each story for a rule has a mutant, which must make it print one named wrong line.

For three rules of attestation no story was found that shows a stale read without them. The arguments here are a model's, and no test shows them:

- **No configuration still to apply.** Voters change in two steps, and the second entry carries the commit of the first. So a voter that helped to end a joint configuration has applied it, and declines for that.
- **Not joint,** given that only voters of both halves attest. Three of those are a majority of either half. The rule still keeps a write that three outgoing voters committed on two disks from being shown.
- **The cell has answered.** It narrows a window that only fencing closes.

They stay, since the proof is shorter with them. Their mutants are caught by a changed answer.

## The hole

The gateway passed on the term and applied index of any replica whose value it returned, as a position known to be committed. But a candidate takes a commit from another voter
without taking its term. It could then report term T with an index that committed in T+1, over entries that T's leader never had. A follower of T's leader would commit its own entries up to there.
This was found by reading; it needs a change of configuration amid two elections, and was not reproduced on whole replicas. Having the candidate take the term would mend this one case.
Passing on only a leader's position needs no claim about how followers learn of commits, so that was chosen.

## The seven seeds

| Seed | Now |
|---|---|
| 207838, 380903 | `TestADeadlineDoesNotGoBackWithTheClocks` in `router` |
| 364911 | `TestALeaderThatAsksForALeaderIsGivenUp` in `replica` |
| 367397 | `TestLateReportFromBeforeARestartHidesNoNews` in `planner` |
| 621275 | The story `install_ordered_by_an_earlier_leader` |
| 396794, 683309 | Nothing. They were faults of the simulated operator and nemesis, not of the product, and would come back as false alarms |
