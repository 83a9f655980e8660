# A busy gateway, and a calm write

## The problem

Quorum reads made three frames of each read, all written by the router's one goroutine. Peaks had fallen against `278a605`, and a calm write took 0.25 ms longer. The targets
were 15,000 operations a second on 2 cores and 50,000 on 8 at a p99 of 10 ms, and the first release's peaks and calm. **Only the one for 8 cores was met.**

Figures are the range of three short runs, in turn, on a virtual machine of 32 cores that ran nothing else. Peaks are of `spotkv bench` for about 2 s on six nodes and 50,000 keys,
at a fixed depth: 32 × 192, 3,072 × 1, and 32 × 128 writes. They are not `bench/compare`'s. Variants took turns on one cluster, which favours the first.

## Designs

On 12 nodes for the open loops, before standbys. Latency is p50; p99, in ms, and peaks are in thousands a second.

| Design | 30,000 on 2 cores | 50,000 on 8 | Pipelined | Unpipelined |
|---|---|---|--:|--:|
| `278a605` | 3.0–3.9; 15–35 | 2.0–3.5; 8.6–29 | 264–285 | 137–223 |
| As it was | 2.6–3.3; 12–14 | 2.1–2.2; 6.5–8.3 | 175–198 | 150–161 |
| Every read at its leader | 2.9–3.3; 16–27 | 2.4–2.7; 6.8–9.2 | 229–241 | 149–166 |
| Other goroutines write every frame | 2.8–3.6; 16–20 | 1.5–1.6; 6.3–7.6 | 197–215 | 147–156 |
| Four routers, each with a share of the shards (`8a4c8f5`) | Overloaded at 19,000–22,000 | 1.5–1.6; 6.3–7.2 | 207–212 | 146–163 |

Several routers gain no more than handing off the writes, make smaller frames, and multiply a gateway's connections and map queries. So there is still one, and each of the other two designs applies where it won:

- **A router that has fallen behind hands off its frames,** if it has over two processors (`dispatch/sender.go`).
- **Reads go to their leaders once polls are both many and slow.** [The old rule](reads-under-overload.md) waited for a median of 20 ms. That point stays, and each halving of the median allows four times as many polls.

With standbys, and with the callbacks on other goroutines too (`2bc3409`), the pipelined peak went from 176–188 to 196–214, and the unpipelined from 133–150 to 146–168.
On 24 nodes, 50,000 on 8 cores went from 3.0–3.4; 10.0–12.9 to 1.8–2.3; 7.9–10.8. The callbacks were removed again: the pipelined peak was 193–215 with them and 190–209 without.

## What is left

| | `278a605` | Now |
|---|--:|--:|
| Pipelined | 252–268 | 190–209 |
| Unpipelined | 192–208 | 141–152 |
| Writes | 160–173 | 123–132 |

The nodes use 11 cores at the pipelined peaks of either build, and the gateway two at most, so this gap is the nodes'. A standby is a sixth copy on these six nodes. Their profile is flat:
caching the newest term and Raft's idleness, or leaving commits to the next append, each moved it by no more than its noise. Without the watch for closed connections, the unpipelined peak was 154–157.

On 2 cores, 15,000 a second have a p99 of 11 to 15 ms. We blamed the tries of one processor, but `--fixed-processors` gave 14 to 16. The cause is not known.

## Where a calm write's time goes

`bench/fleet/calm.yaml` with 50 MB a node and three gateways. Both builds had stopwatches added. Medians, in µs:

| Stage | `278a605` | Now |
|---|--:|--:|
| From the request to the first append, at the leader | 86–104 | 116–128 |
| To the second append | 32–37 | 37–40 |
| To the first acknowledgement | 120–140 | 177–189 |
| Of that, inside a follower | 60–69 | 87–95 |
| To the second acknowledgement | 18–21 | 47–54 |
| To the reply | 55–60 | 71–75 |
| All at the leader | 355–414 | 480–520 |
| All from the gateway | 514–598 | 693–747 |
| All from the client | 760–870 | 990–1,060 |

No stage has it alone: each is 10 to 45% longer, and waiting for the slower of two followers adds about 30 µs. Reads' p50 is 0.62–0.70 ms against 0.68–0.80.

Every guess failed. Writes' p50 in ms, switching variants within each run:

| Variant | p50 |
|---|--:|
| As it is | 1.06–1.08 |
| Leisurely records wait 50 ms to share a sync (`ee40d7d`), and the mark wakes no monitor thread | 1.06–1.12 |
| Those, and a log in memory wakes none either | 1.04–1.06 |
| Those two, and a fourth voter gets each entry at once | 1.03–1.11 |
| Those two, and all get it at once, so that no entry rides | 1.00–1.15 |
| Those two, and the gateway keeps all its processors | 1.15–1.33 |

The disks were in memory, so the first of those may yet pay on real ones. It also failed three of the simulation's tests of slow machines, for reasons that were not found.
