# Teams, ticks and carried polls in a full cell

## The questions

One box cannot hold 131 nodes and 256 gateways at their true rate, and its packets cost far less than those between machines.

1. How many packets, and bytes between zones, does an operation cost at 37,500 a second? The targets are 4.2 and 1,400.
2. Does the tick come on by itself there?
3. At 90,000 a second, does the silent loss of a pool cost no error, and under 0.1% refused?

## The runs

`scenarios/cell-90k.yaml` on 16 virtual boxes of 8 cores, which tunnel their packets on their own cores. Each row is one run, so small differences mean nothing.
The first three shared one set of boxes, and the last four another. Stolen time is the mean over the boxes, and the worst box's.

| Build | Rate | Stolen, % | Packets | Frames | Bytes between zones | CPU, µs | Writes' p99 after the loss, ms | False verdicts | Errors | Refused, % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `ce999f9` | 37,500 | 19; 61 | 10.1 | 8.0 | 1,876 | 1,082 | 590 | 11,757 | 49 | 1.4 |
| `780eecf4` | 37,500 | 15; 34 | 7.3 | 5.3 | 1,632 | 852 | 190 | 5,140 | 10 | 0.14 |
| `780eecf4` | 90,000 | 17; 55 | 8.9 | 6.3 | 3,081 | 763 | Over 2,000 | 32,019 | 110,378 | 22 |
| `a96d9649` | 37,500 | 17; 49 | 7.4 | 5.5 | 1,783 | 891 | 100 | 1,551 | 0 | 0 |
| `a96d9649` | 90,000 | 11; 34 | 8.1 | 6.1 | 2,275 | 632 | 983 | 9,368 | 2,288 | 5.6 |
| The same, with no tick | 90,000 | 11; 41 | 8.1 | 6.1 | 2,073 | 628 | 885 | 16,219 | 3,319 | 10 |
| `ce999f9` | 90,000 | 11; 35 | 8.7 | 6.3 | 1,836 | 638 | 1,606 | 19,871 | 1,462 | 9.8 |

## The answers

1. **Both targets are missed.** The prototype had 5.0 packets and about 750 µs on such boxes, so most of its gain has not arrived. Two packets of each operation are in no frame, and are probably TCP's acknowledgements.
2. Polls were carried at 37,500 without being asked for. At 90,000 the tick saved neither packets nor CPU.
3. **No.** The cell is saturated before the loss, and does about as well as the release. Boxes were 10 to 29% idle.

**`780eecf4` gave wrong answers:** 4 keys in one run and 106 in the other, of which 3 read back as lost. An answer's buffer was reused before its frame had left.
The simulation had shown that minutes earlier, and the run should have waited for the fix. With the fix, three runs had no wrong answer and no lost write.

Its collapse at 90,000 had a second cause. A carried poll left its wait for the other two voters out of its time, so gateways' windows never shrank.

## Where the packets went

One box has neither starved boxes beside sound ones nor a costly network, so a build that counts ran on 16, once at each rate. Stolen time was 10%.

| In the calm, for an operation | 37,500 a second | 90,000 |
|---|--:|--:|
| Frames between gateways and nodes. The least is 2.2, with the report's probes | 2.75 | 4.46 |
| Frames on nodes' busy links, which are those of teams | 1.32 | 0.68 |
| Frames on their other links | 0.29 | 0.77 |
| Packets in no frame | 1.48 | 1.59 |
| Further TCP segments, which the report does not count | 1.6 | 1.5 |
| Polls that were carried | 89% | 45% |
| Not carried, since the carrier did not tick | 9% | 0 |
| Not carried, since a zone had only slow or late voters | 0.3% | 55% |
| Machines that called themselves slow, of 131 | 0 | 34 |

- **The guess was wrong** that polls went outside their trios. At 37,500 they kept to them, and a tick of 3 ms just gathers little.
- **At 90,000 the cell made its own overload.** A quarter of the machines stood out as starved. Passing them over broke up the teams and doubled the frames, which starved the next.
  Anchors stood in too. Each has a fifth of all shards, and their steps took up to 400 ms. One is the planner, so there was no status for 20 s.
- **The comparison had been unfair.** With `--servers` the simulator left nodes on packets of 1,280 bytes, while `ce999f9` and the prototype, which have no such limit, filled the tunnels' 60,000. Now all do.
- Routes and false verdicts were symptoms: together they were under 0.05 frames.

## The remedies

The roofline is 2.2 packets at the gateways, and for 63 seats two frames each in every tick: 2.9 in all at 37,500 with a tick of 5 ms. Lazy copies and their acknowledgements add 0.15.
Hosts differ more between runs than most changes gain, so each is judged by the count that it aims at. All are single runs.

| Change | Its own count, before and after |
|---|---|
| Polls stay carried when a zone has no sound voter, and an anchor stands in last | Carried at 90,000: 45% to 99%. Frames at gateways 4.5 to 2.9 |
| A tick of 3 ms and twice the lateness, up to 10 | Frames between nodes at 37,500: 1.61 to 1.49, with the next row and a tenth more polls carried |
| A rare frame that seems on time is left out of the lateness. The allowance for drift had hidden it | Frames from nodes that did not tick, at 37,500: 45% to 9%. Packets 5.4 to 4.5 |
| Small writes to a ticking node are datagrams. So are carried answers up to `--mtu`, which gains nothing at its default | Gateways' bare acknowledgements 0.69 to 0.30 |
| The carrier tells the leader what it has applied. The leader had counted on commits that arrived after the value was read | Unsettled first tries at 90,000: 3,600 a second to 290 |
| A window allows a carried poll two round trips and its ticks | Refused at 90,000: 843 to 0, with the row above |
| Lazy voters and anchors leave an unhurried election to the seats | Shards that anchors led after 90,000: 645 to 157. A quiet simulation shows no such theft; it takes late seats |
| Not kept: [a higher bar for being starved](teams-in-a-full-cell-starved.patch) among machines that tick | 15 slow machines with it and 13 without, on worse hosts. Cheaper polls had already removed its reason |
| Not kept: every node always ticks, at 6 ms or more | 4.45 packets and 1,369 bytes at 37,500, with a median of 25 ms for 14, on worse hosts |

Writes as datagrams had been [rejected before](socket-to-step.md), and the reason stands as their cost: a lost one waits 0.6 to 1.1 s for the router. In a model-made test with a fifth of all datagrams dropped,
55 calls of 4,387 took over 0.3 s, against 7 of 4,995 before, with no error. So only nodes that tick get them, and each loss sends that pair back to TCP for a while.

Rows with one letter shared their boxes. Each build has the changes of those above it, and all but `ca944dab` also counted frames.

| Boxes | Build | Rate | Stolen, % | Packets | Bytes between zones | CPU, µs | Writes' p99 after the loss, ms | Errors | Refused, % |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| A | Before | 37,500 | 10; 32 | 5.9 | 1,442 | 764 | 123 | 0 | 0 |
| A | | 90,000 | 10; 27 | 7.4 | 2,163 | 618 | 598 | 631 | 3.8 |
| B | Full packets, carried polls, tick, datagrams, higher bar | 37,500 | 8; 22 | 5.9 | 1,493 | 789 | 45 | 0 | 0 |
| B | | 90,000 | 12; 36 | 5.2 | 1,876 | 550 | 721 | 1,106 | 3.2 |
| B | Without that bar, from here on | 90,000 | 8; 24 | 4.6 | 1,695 | 496 | 227 | 0 | 0.02 |
| B | What the carrier has applied, and the window | 37,500 | 10; 31 | 5.5 | 1,409 | 764 | 135 | 0 | 0 |
| B | | 90,000 | 8; 19 | 4.3 | 1,579 | 505 | 328 | 1 | 0 |
| C | Rare frames, and elections | 37,500 | 7; 26 | 4.9 | 1,464 | 836 | 283 | 0 | 0 |
| C | | 90,000 | 8; 35 | 5.4 | 2,021 | 645 | 1,114 | 1,164 | 8.8 |
| D | `ca944dab` | 37,500 | 16; 42 | 4.55 | 1,426 | 897 | 207 | 0 | 0.01 |
| D | | 90,000 | 10; 32 | 5.5 | 1,976 | 672 | 1,040 | 891 | 6.9 |
| D | | 90,000 | 9; 28 | 5.1 | 2,026 | 635 | 1,114 | 521 | 4.3 |

No run had a wrong answer or a lost write. Two more never began, since some boxes could not make their overlay just after the run before.

**The targets are still missed:** narrowly at 37,500, which is 1.6 times its roofline, and in all three runs of the last builds at 90,000.
C and D had other processors among them. Each had one box that was saturated with hardly any stolen time, and its gateways made about half of the refusals.
We take that for the cause. But the last two changes, and others' work of that hour, never ran on B, **so a regression is not ruled out.** The next run should take both builds in turn.

Ticks are paid for in the median, which at 37,500 went from 13 ms to between 20 and 24. Whether they help the tail there was not shown.

## On single boxes

Each of B's boxes ran one scenario alone: `ce999f9`, and then B's last build. Stolen time was 0 to 31%, and mostly higher for the first.

| Scenario | `ce999f9` | Then | Target |
|---|---|---|--:|
| Twelve nodes on four cores lose a pool: writes' worst p99, ms | 55, 63, 73, 93, 162, 1,425 | 17, 35, 36, 40, 41, 92 | 50 |
| `cell-storm`: longest stall, s | 0.8, 1.5, 2.3, 2.4, 2.8 | 0.4, 0.6, 0.8, 0.9, 4.0 with one error | 1 |
| `starved-pools`: writes' worst p99, ms | 139, 195, 254, 299, 393 | 41, 49, 57, 87, 118 | |
| That over the calm's | 1.7, 1.7, 2.6, 3.1, 7.2 | 1.1, 2.1, 3.6, 4.5, 4.8 | 3 |

The misses in the first two rows had 10% and 12% stolen. In `starved-pools` one second makes the figure: a machine must stall twice to know itself starved, and its shards then elect.
