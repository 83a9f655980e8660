# Slow machines

## The problem

In the first release one machine of 24 with packets 40 ms late held the cluster's p99 at 84 ms, against 7 when calm, and
nothing reacted. A machine on 5% of a processor kept half its leaders or more. Second tries now hide a slow follower. That leaves
the writes that the machine leads, a 24th of all, which stay under 1% of a 10 s window only if its leaders are gone in 2.4 s.

## Who judges

Only the last of these was built. The others were dropped on arithmetic.

| Option | Against |
|---|---|
| Each peer decides for itself, as for silence | A pair of 24 nodes trades about four frames in 100 ms, and fewer in a cell of 128: too few to see 5% loss. Leaders and gateways would also disagree on a zone's primary |
| Peers accuse, and the planner counts | It adds hops and a role that may itself be the slow one, and has the same thin samples |
| **The machine judges itself, against its neighbours' figures** | It sees all its links at once, and owns its record. A slow observer convicts only itself. One that is too slow to do this is silent |

## The signal

| Option | Against |
|---|---|
| The watch's pings | Six a second: a lost one every 3 s |
| The time to an append's acknowledgement | It includes the follower's disk, ends when the machine leads nothing, and means nothing for acknowledgements that wait for a frame |
| A frame's clock alone | One way only. A lasting delay looks like a difference of clocks |
| **The frame's clock, and an echo of the reverse transit** | A round trip on every frame for about two bytes |

## The first design: one figure for everything

It took the longest round trip of each 100 ms, which shows delay, loss and a starved processor alike (last in `830201b`). The seeded stories, which have
thin traffic and few machines, found each of these.

| Rule tried | Result | Next |
|---|---|---|
| Probe an idle disk every other 100 ms | It fell in step with a pause of 100 ms in 200, measured 10 ms, and the machine "recovered" after 12 s | Intervals and probes vary by a quarter |
| Compare with whatever the neighbours have | With every disk pausing, the one busy machine was singled out in 3 of 300 seeds: a maximum grows with the number of samples | Neighbours that are asked make their own work every 10 ms, and an interval with under 24 round trips cannot show that all was well |
| Probe every 10 ms exactly | Against a stop of 19 ms in 20 it read 11 ms, under the limit of 12 | The same variation |
| Only round trips start a comparison | In 1 of 3,000 seeds a starved machine with thin traffic got its answers within its own 1 ms, and never asked | A late timer starts one too |
| Ask after every bad figure | On an overloaded box each node sent 115 pings a second | Only the first in a minute does that, and otherwise three within 400 ms. The saving was not measured |
| Only the zone's median | With 5% loss everywhere, it read 2 ms by chance, against 94 | Five opinions at least, and those from other zones can only raise the limit |
| Most neighbours need eight figures | Safe, but verdicts took 0.92 s or more, up from 0.50 | Three figures, the worst of the last four, and for the first second any neighbour with half the trouble is a veto. Without the veto, 1 of 200 plays with all slow singled one out; with it, none |
| Forget the neighbours' figures after 1 s | Where a hop takes 5 ms, every node passed the bare margin and probed for ever: 5 million events in 5 minutes | What is usual is remembered, and falls with the node's own figures |
| Busy is three times the neighbours' median traffic | On-demand neighbours hold nothing, so an ordinary leader, at 600 kB/s against 100, was never slow | The second busiest neighbour |
| Let a peak of traffic fade slowly, to excuse large values | The receivers had peaks too, so the sender of 1 MiB on a 1.6 MB/s link was still found slow | Round trips do not count while large messages may fill the link |

The factor of two and the margins were chosen so that 19 ms stands out from round trips of up to 5, and were not swept.

It still failed in four ways.

| Where | Failure |
|---|---|
| Simulation, 5% loss | Leaders stayed for over a second on 6 of 8 seeds. The test had passed by its one seed |
| 29 processes on a box with a load average of 130 | Loss was not found, and four well machines were |
| The same box, calm | 115 pings a second from every node |
| 29 separate machines, during a bulk load | Ten in turn called their disks slow, at about 50 ms against 5 to 12. Their neighbours saw 30 to 45 moments later |

## The second: a direct sign for each trouble

Most of those rules had one cause. A maximum grows with its samples, so idle neighbours had to make traffic before they could be compared.
The maximum was needed only for loss and the processor, and both have signs of their own.

| Trouble | Sign | Why it needs no packets |
|---|---|---|
| Delay | The shortest round trip to each peer, and the median of those | A delay is in every sample, so one is enough |
| Loss | The kernel's count of resent packets | It is a share, and the counts say how sure it is |
| Processor | How late timers are | Timers are local |

So the probing went, with the veto, the least number of samples, and the rules for when to be eager. What is left of asking has a budget.
Under a starved processor that moves between machines, the busiest node sent 4,465 pings in 20 s before, and 56 after.

Loss still took three tries, all about comparing like with like when a whole zone begins to lose packets:

| Tried | Result | Now |
|---|---|---|
| Each counts its last second | A neighbour's count is up to 100 ms older, which matters in the first 400: one of 12 seeds singled a machine out | A machine leaves out its own latest interval |
| 16 packets, and one in 100 | An unlucky seed took 0.85 s to a verdict, and the last leader 0.28 s more | 10, and one in 200 |
| Neighbours count the whole second | A machine that had been idle had only packets from after the start, and so a higher share | Neighbours count from their first loss |

Resent packets that prove to have arrived are left out, since a late acknowledgement on a busy machine can cause them. That would hide loss on the way in,
so packets that arrive out of order count too. Sending a second packet behind each, to spare a quiet connection its 200 ms, was not built:
it would double the packets, and second tries already cover requests.

## Disks under a bulk load

| Option | Verdict |
|---|---|
| A wider margin | The bursts reached 86 ms, and the fault to be found is 100 |
| Watch for longer | The leaders must be gone within a second |
| **Neighbours give their worst of the last 15 to 30 s** | A burst that goes round is then usual. It cannot save the first few, and hides a slow machine for that long after a shared trouble |
| **No figure while large messages pass** | All twelve of those verdicts had no figure for the network, which large messages suspend. This saves the first too |

## Alone in its zone

Such a machine cannot be told from a slow zone, and was never judged. But either way its leaders are better elsewhere, so it is now compared with
other zones. It is never emptied, which would cost its shards a zone for what may be mere distance.

## The second design on real processes

These are single runs of 14 nodes on one box with a load average of 125 to 165 from other work, and one disk for all. No well machine was found slow in any of the seven.

| Fault | Verdict |
|---|---|
| 5% of packets lost | After 0.47 s, at 15 of 1,210 against none of 1,930 |
| Packets 40 ms late | After 0.55 s, at 42 ms against 10 |
| 5% of a processor | After 0.77 s, at 30 ms against 10 |
| A disk that pauses for 100 ms | None within 10 s, in four runs. The longest found it after 16 s, cleared it 14 s later, and found it again |

In the two disk runs that were traced, the neighbours gave 35 to 68 ms for the box's own disk, and 100 is not twice that. This is the price of their memory.

## The price of that memory

The story of a slow leader was made to wait 40 s for the neighbours to forget, which hid that a machine could keep its leaders that long. A memory can only show that
*bursts* are usual, so it now excuses only a burst. Neighbours give their latest figures and their peaks apart. A machine that stands out from the first but not from the second
waits until it has done so for 0.9 s, and is slow if its newest figure is still bad. It asks nothing meanwhile, or it would have spent its four rounds of pings before the one that counts.
Remembering how long each trouble lasted was the alternative, but a shared trouble of 4 s would then excuse 4 s, and a leader has 2.4. The story waits 4 s again.

## Moving the leaders

A leadership transfer takes the slow machine three round trips, 16 shards at a time, and each stage gives up after 100 ms. So its
followers also hold an ordinary election, which needs nothing of it. With the few leaders of a machine in the simulation that gains little:
0.50 s from the fault against 0.56 with transfers alone. When the transfers' last message never arrives, the leaders are still gone
40 ms after the verdict.

With lost packets the last leader stayed for up to 0.5 s. The news comes from the slow machine, so some voters hear it late, and a follower
whose first election failed waited a second. That pause now starts at 25 ms and doubles.

## A silent death

The gateway waited 80 ms, and only then did a voter begin its own 150. Now the gateway asks a voter to check after 45 ms, and
its own unanswered ping counts for 25 of the 150. The longest write in the simulation is 188 ms.

It was 385 ms at first, once entries were relayed. A relay delivered the dead leader's last append 100 ms late, the follower took
that for a sign of life, and it passed the write that it held to the dead machine. Only a leader's own frames calm a follower now.
