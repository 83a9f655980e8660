# Overload: where the queue was, and who is refused

**[A later entry](one-admission-control.md) replaces its verdict and its intake.**

This changes the rule for refusing in [admission](admission.md), and adds a window for one node. The tests are model-made.

## The problem

Six nodes on one core got five times their capacity from 9,000 connections (`bench/stress/overload.py`). Release 0.9 gave 642 to 1,497 writes `UNKNOWN`, and refused none as overloaded.
With pipelines of 16 it answered almost nothing within a second.

**The guess was that lone reads and pipelines filled the gateway's lines. It was wrong: the lines were empty.** A trace of the router showed a window of 3,000 to 12,000, queues of 2 to 20 ms by the stamps, and all 9,000 calls at two or three nodes, up to a second old.

- After a checkpoint, reads and writes of cold keys wait for a node's 16 light workers. The stamp leaves out all time at the node, so that wait did not show.
- A call leaves the cell's window after 100 ms if others are answered promptly. So nothing bounded the calls at one node.
- Busy leaders then called themselves slow, and handed their shards to nodes whose caches were cold.

## Single commands

One run each on shared cores, in turn. Goodput is what was answered within a second, against a closed loop of 512 connections.

| Change | Goodput | `UNKNOWN` | Longest wait, s |
|---|--:|--:|--:|
| Release 0.9 | 77% | 4,579 in two bursts | 11.8 |
| Reads that wait get an eighth of the window, and not half | 76% and 86% | 648 and 937 | 6.7 and 9.9 |
| The stamp shows the wait for a light worker, and the node refuses after 200 ms of it | 97% | 149 | 5.3 |
| The stamp, and a window for a node that is behind, without that refusal | 91% and 105% | 0 | 6.1 and 2.0 |
| That window narrows with the queue, and a write is not sent again with less time than its refusal took | Not run by itself | | |

On an idle machine the fourth row still gave 12 to 642 `UNKNOWN` in six runs. With the fifth it was 0, 1 and 0.

The node's own refusal was dropped. It turned waits into retries, and the last of those was in flight when the hold ended.

**A node's window is what it has answered in 200 ms.** A window that shrinks with the delay, as the cell's does, was not built: a starved node with trips of 150 ms would have lost most of its writes to refusals.

| Wrong guess | What happened |
|---|---|
| A count of answers that fades in 200 ms is that figure | With 20 gateways, answers come in one burst for each round trip, so the count was just the last window. The model's queue grew to 3.6 s. It now fades in a second |
| A node's lines can go by the present rate | A node that stood still for a checkpoint had none, and a closed loop of 1,000 connections got 482 failures, most likely refusals. With a usual rate it got none |
| A node's window may fall to eight | The audit's closed loop of 50 clients was refused on throttled nodes, whose trips are long whatever is sent. It now keeps twice its share of the cell's floor. The benchmarks are from before that |
| A read that is given up frees its place | Its work is still in the queues, and the next read is about to be given up too. In the model the cell's queue grew to 10 s, and nothing was in time. It now keeps its place |

## The verdict

A call used to be refused when it had waited 800 ms, or a pipeline 1.9 s. It now gets a verdict after 150 ms, by whether the calls ahead of it will be through in that time. The same loads are refused, but sooner.
The later half of the benchmarks ran with 100 ms. That showed no gain, and the audit requires 150.

| Option | Verdict |
|---|---|
| Refuse on arrival | Nothing is known yet of the rate, so a burst from idle would be refused |
| Always the newest first | It starves a closed loop |
| The newest first only while the line refuses, and is longer than it can serve | Chosen. Those that are served are then prompt, which callers with short timeouts need |
| One limit, with no memory of an overload | Not built. The queue would stand at that limit, and a limit short enough for 250 ms would refuse bulk loads |

Callers that give up in line also start an overload, since 9,000 of them may have less than 800 ms of work together.

## Pipelines

The router's verdicts did nothing for them: goodput was 3 to 17%, and refusals took up to 6 s. The gateway's own core was full. It planned each pipeline, queued it for its keys, and made 15 calls, only to refuse them.
Refusing whole pipelines before that (`conn/intake.go`) gave 98% in the next run, with 99% of the refusals within 42 ms.
One later run of six fell back to 60%, untraced. By reading, the router's refusals counted as service, and a crowd that no longer grew started no overload. Both are mended, with one run since: 121%, and no `UNKNOWN`.

A call without a body that waits in the router for the whole batch would have kept to one window. It was not built: it needs places that last until the batch ends, and a second phase in the executor.

## What is left

- **Some refusals of single writes still take 0.8 s,** over 1% of them. A call is kept because the rate so far would serve it, and then the rate falls by half as caches turn cold.
- **Goodput swings between 25% and 190% from second to second,** and the capacity itself between runs. Leaders that are busy on a shared core call themselves slow, and waiting calls replace others: 11 to 212 takeovers in a run, among 256 shards. That is no storm, but each new leader is cold.
- **A node starts 16 light jobs in a step,** however long its steps are. So cold requests get less of a busy node than of a calm one. A deeper queue for the workers is the next thing to try.
- After a true overload, a closed loop that retries without a pause keeps being refused, at full goodput. It cannot be told from an open loop.
- A gateway that is always short of processor time takes all of it for its own stalls, and so refuses only at the end of the hold. One hot key at 60,000 a second through four simulated gateways falls to 1,200 a second for that reason. Repeating overtaken writes without a budget changed nothing there.
- [A saturated cell of 64 gateways](bugs/unknown-under-overload.md) still gives errors.
