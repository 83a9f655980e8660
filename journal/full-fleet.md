# The full fleet at its full rate

## The question

Do 2,060 nodes and 200,000 shards serve 600,000 checked operations a second, while the pool of 500 goes with 30 s of notice? The last try, at `19472a2`, collapsed at that rate.
One cell cannot say: among 256 boxes some are far slower, and each gateway has sixteen cells and 2,060 connections.

## The recipe

The build was `efcafc73`, with the last two [remedies for a full cell](teams-in-a-full-cell.md#the-remedies) and a few more counters. It was rehearsed as `cell-short.yaml` on 16 boxes. Then each of 256 virtual boxes of 8 cores ran, as root:

```sh
spotkv sim run scenarios/full-short.yaml --dir DIR --boxes HOST,... --box I \
    --seed 1799437795 --start TIME --linger 25s --secret-file FILE --report part-I.json.gz
```

`TIME` was 110 s ahead, which was barely enough: allow 150. Starting the boxes took 170 s, and the whole 258 core-hours. A part is about 100 KB. `sim merge` and `sim seconds` give the figures.

## The answer

**It carries the rate and loses nothing, but is not steady on such hosts.** Each column is one run.

| Measure | One cell | The fleet | Target |
|---|--:|--:|--:|
| Stolen time: mean; worst box | 6%; 22% | 19%; 74% | |
| Served a second | 37,500 | 597,386 | 600,000 |
| Wrong answers, lost writes and lost majorities | 0 | 0, in 44.8 million operations | 0 |
| Errors | 0 | **4,789** | 0 |
| Refused | 0 | **0.55%** | 0 |
| Longest stall, s | 1.2 | **6.6** | 2 |
| Worst 10 s p99 of reads; writes, in the calm, ms | 248; 291 | **520; 590** | 50 |
| The same from the notice on | 199; 219 | 385; 483 | 1.5 times the calm |
| The same, at the gateways of boxes with under 5% stolen, and the first | 59; 72 | 160; 279 | |
| Shards not healthy 15 s after the pool went | 0 | **2,264** | 0 |
| Packets; bytes between zones; µs of CPU, for an operation | 5.3; 1,460; 917 | 5.2; 1,562; 703 | |

The calm's worst ten seconds are the first, with cold caches, so they flatter the wave. Second by second, p99 was mostly 200 to 500 ms both before the notice and after.
The median box was 36% idle. No process crashed, and nothing pointed to the atlas or to gateways' connections.

## What gave way, and what to mend next

1. **A starved planner kept its place.** Its box had 67% stolen, and its steps took up to 7.7 s. Its successor began 21 times in 100 s, and gave way each time.
   We take that for the cause of the unhealthy shards, and of a status that showed thousands as unavailable all through the run.
   *Mended since:* a planner that stands still twice steps back, as after a restart (`node/standstills.go`). That has run only in the simulation.
2. **Nearly all errors came in four bursts of 3 to 6 s,** one before the notice. They were mostly writes whose leader did not answer, or could not commit. One burst began as a box stood still. The cause was not found, and writes that were lost as datagrams are not ruled out.
   [On one box](full-fleet-late-packets.yaml) among starved machines, a paused leader cost 0.8 s. But two machines whose packets were 900 ms late stalled shards for 2.3 s, and with `--tick always` for 3.2 s, with four such errors.
   Such a machine stretches its own timeout, and in a busy cell must stand out for 5 s to be slow. It also needs room among the eighth that may be, and in the fleet starved machines had taken all that.
   Try letting a machine that is far behind skip both, or having its followers replace it without its word.
3. **Gateways on starved boxes refuse.** Only 37 of 256 did, and the 27 boxes with over 35% stolen made 63% of the refusals. Each gateway's clients are tied to it here, while real ones could go elsewhere.
4. **An anchor has over five times a spot machine's replicas,** and the planner is one. In the wave on-demand nodes used half a core, of which planning was a tenth. Give the planner fewer replicas, or a thread.
5. **An eighth of the machines were slow at any time.** Their leaders' changes cost 430,000 routes a second in the calm, and leaders return to their teams at only five a second in a cell.
6. A new planner counts shards that it has not heard of as unavailable. If that is the last status that a run gets, the report takes them for lost majorities, as it did once in a cell.

Not run: the wave without notice, the slow wave, twice the rate, and 1,000 boxes.
