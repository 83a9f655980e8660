# When to try again, and whom to send an entry

All tests here are model-made. *Simulated* figures are from `go run ./cmd/detsim -storm NAME`, whose cell has its network three fifths busy.

## The problem

On uneven hosts a fifth of a write's long waits were for followers behind a running leader, and half of a read's were for its own timer.

- A poll was tried again after three medians. Once half of all polls met a pause, the median held that very wait, and it grew to 15 to 40 ms.
- A leader asked its lazy voters only after twice the round trip that an eighth of the machines exceed. That is the tail which it should cut.

## One timer

`stat.Patience` waits three times what the quickest tenth of calls take, or their median if that is longer. Each estimate moves only by whether a call took longer than it.
Polls, writes, a leader's reads and roll calls all use it. A poll's second try asks both other voters, and takes from the budget only if no voter has answered.

**A wrong guess: that such a timer is its own budget.** It bounds second tries at a half, but a half is far too many where the network is what is short. It also rises by 3% a call, and a queue builds faster.

| Simulated, seed 1 | `notice`: reads' p99; stall, ms | `uneven`: reads' p99, ms | Frames over the calm's |
|---|--:|--:|--:|
| Before | 16; 54 | 27 | 1.32 |
| The timer alone, with the old budget for polls | Not run | 94 | 1.75 |
| The timer alone, with no budget | 401; 870 | 52 | 1.75 to 1.79 |
| That, and ten times the spread between the quickest tenth and the quickest 30% | 172; 440 | 73 | 1.71 to 1.79 |
| The same with twenty times | 24; 89 | 27 | 1.32 to 1.36 |
| **At least four or five of the median of the latest round trips to each machine** | 16; 100 | 26 | 1.34 |

A single round trip meets a pause one time in five, so that median ignores pauses. It shows a queue within one round trip.
It does not show queues at only a quarter of the machines, so gateways add four times the upper quartile of their queueing: see `delays.secondTryAfter`.

The first call sets the estimates. If that one needed a second try, the timer starts three times too long, and takes some dozens of calls to come down.

### Two more timers that held their own waits

The storm `pause` freezes a quarter of the cell for 2 s, and allows a stall of 4 s. With quicker second tries it failed on 4 seeds of 8, where the last release failed on 2.
We blamed the extra packets, and then the standbys' promotions. Neither was the cause: with hedges, roll calls or promotions turned off, the stalls were 3.5 to 4.3 s all the same.

| Cause | Fix |
|---|---|
| A try's end was fixed when it began, among long queues. A poll that had lost an answer sat out four tries of 0.5 s | The end is worked out afresh, and the last wait counts from the poll's start |
| The window for pre-votes rests as long as its last ping took. After the freeze that was its most, a second, so shards stayed without leaders | No rest follows a ping that spans a silence |
| A leader that had stepped down ignored its followers' questions, so they passed it requests. To mend this alone changed little | It tells them |

All eight seeds then passed, with 3.3 to 3.9 s. A few commits later one of them took 4.001 s. **That margin is thin.** Elections among the woken machines still wait for suspicion timeouts that the wake has stretched.

## Entries to all five

| Design | Verdict |
|---|---|
| **Three at once, and the others on a hedge** | Kept |
| All five at once | It costs 27% in packets and 35% in bytes between zones on quiet hosts, by an earlier prototype. The limit is 10% |
| All five while an eighth of the machines take longer than the timer | It should cost nothing on quiet hosts. It gained a tenth in the simulation, and nothing steady on real processes |
| All four spot voters | Between those |
| A new leader sends ahead what its lazy voters may lack | More frames, and no gain. A quiet shard's floor is always one write old |

`second-tries-all-five.patch` has the other four. In a lightly loaded simulated cell on uneven hosts, with 12 gateways, one request a round trip and takeovers, these are means of four seeds:

| | Frames for an operation | Writes' p99; in the worst 10 s, ms |
|---|--:|--:|
| Three, and a hedge | 9.7 | 37.5; 44 |
| All five | 10.5 | 33; 39 |
| Three, sending ahead | 10.1 | 38; 45 |
| That, with a hedge after 1.7 times the quickest tenth | 10.0 | 35; 41 |

The shorter timer was not kept. A write that waits for a second sync takes twice the quickest, so on real disks it would hedge in the calm.

On real processes, `bench/mainjob` played seeds 1 to 3 with up to four requests in order. Four runs shared a machine of 32 cores, with eight each. At most 1.3% was really stolen.

| Row and design | Worst 10 s p99 of reads, ms | Of writes | CPU, µs | Bytes between zones | Packets |
|---|--:|--:|--:|--:|--:|
| `uneven-calm`, three | 54, 67, 40 | 65, 89, 48 | 2,091 to 2,383 | 2,526 to 2,653 | 14.0 to 14.4 |
| The same again, with `--tick never` | 84, 89, 39 | 84, 121, 46 | 2,022 to 2,136 | 2,547 to 2,648 | 14.2 to 14.6 |
| All five | 59, 56, 44 | 69, 71, 62 | 2,170 to 2,552 | 2,778 to 2,816 | 15.5 to 15.8 |
| All five while uneven | 47, 40, 39 | 52, 55, 57 | 2,100 to 2,507 | 2,750 to 2,834 | 15.3 to 15.5 |
| `uneven-silent`, three | 59, 44, 39 | 73, 56, 51 | 2,091 to 2,234 | 2,664 to 2,760 | 14.5 to 14.6 |
| All five while uneven | 67, 49, 44 | 78, 65, 52 | 2,088 to 2,287 | 2,723 to 2,843 | 15.0 to 15.6 |

Over nine runs each, writes had a median of 65 ms with three and 62 with five. Five had the smaller worst case, 78 against 121. It costs 7% in packets, which are what a [real cell](ticks.md#the-signal) is short of.
We had expected the prototype's gain, from 47 ms to 25. On such hosts the hedge already sends nearly as many frames as all five do.
**The targets of 35 ms in the calm and 50 through a silent loss are missed,** by either design. A pipeline takes up to three rounds, and each may meet a pause.

An earlier set of 24 runs met a host with 25 to 45% stolen, and is left out.

## Not kept: passing over a voter for its latest round trip

A voter is asked again as soon as it answers, however late. `second-tries-latest-trip.patch` has polls and leaders remember that for some round trips.
It did nothing for `pause`. In `starved-boxes` writes' p99 was 37, 80 and 67 ms on three seeds, against 56, 147 and 117 on a slightly older build.
The wait for queueing mended that storm first. On uneven hosts it did help, and [a form of it](passing-over.md) was kept later.
