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

The next question is what each of four remedies gains there: a tick that stretches, polls that stay carried, a higher bar for being starved, and writes as datagrams.
