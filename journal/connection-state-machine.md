# A gateway's connection is a state machine

## The problem

Order, bans and hidden closes were decided by up to five goroutines of a connection, among sleeps and condition variables. No seed could reach that code, and its tests needed real sockets and luck.
A command that the reader ran itself, such as `FLUSHALL` or `SCAN`, needed its own copy of each rule. Blocking commands, pub/sub and a loop that owns its sockets would all have had to be built on it.

## The design

`redis/conn` takes bytes, closes and results, and gives calls, bytes and a time to come back. Whatever was a sleep is now a deadline that `Flush` returns.

| Choice | Other options | Why |
|---|---|---|
| Turns under one lock, with a mailbox for results | A lock for each command, as before; a goroutine for each connection | A plain lock would make the router's goroutine wait while a deep pipeline is parsed. A goroutine adds two wake-ups to each command. A single loop needs neither, and can replace the driver alone |
| The connection lends the buffer of the next read | The driver reads into its own | No copy and no second buffer. Reading ahead is then only another buffer, and needs no goroutine |
| Commands of many calls are *jobs*, which run outside the turns but are ops to the pipeline | A state machine for each of `SCAN`, `WATCH` and the rest | `command.Keyspace` is shared with the Go client, and waits for its calls. As ops they get fences, probes, bans and the wait of a lone read for nothing |
| A command can be put off (`session.await`), and other connections can wake it (`Host.Wake`) | | Fences and waiting reads use this now. A blocking pop can |
| The look for closes after each read stays in the driver | One poller that handles closes before reads | It would still have to poll again between reading and handling, and Go's TLS needs a blocking socket. That belongs with a loop that owns its sockets |

## The simulation

Four callers push rising numbers on lists, in pipelines of up to 300, and often close and go on. The model has both kernels' buffers, resets, a router's fences, outages, refusals and a shortage of memory, over real shards.
A seed takes under 0.2 s of CPU. Each of ten planted bugs (`test/mutants/connections_test.go`) shows in 4 to 55 of the 60 default seeds.
At first three showed in one seed or none. The model's readers and calls were so prompt that an old write was hardly ever overtaken, so both now lag at times, and a caller that has closed often rewrites all its keys at once.

One seed in 3,000 found a bug of the move itself. A wait for a fence was counted as a stall, so one that outlasted the hold was followed by a whole new hold, and a lone write was answered after 5.5 s.
Mending that left 3.3 s, in that seed and one of 4,000 more: nothing ended the wait itself, as in `ce999f9`. A lone write is now refused once it has waited for fences for a hold.

It does not cover TLS, passwords, stopping, or the driver's own races, which keep their tests on sockets. It also missed a bug that reading found: a write that came while a read's try was in flight could get that read's
error and deadline. 600 seeds passed with it, so that has a directed test.

## Rules that could not be deleted

A model-made review proposed deleting three sets of rules. All three were switched off in one build.

| Without | Mends | Breaks |
|---|---|---|
| The rests of `flow.go` and `bans.go` | `ban_on_a_busy_link` | `behind_failed_write_on_a_link`: 62,056 pushes were confirmed behind one that failed, with a hole of 37,944 before them |
| `reserve.go` and `uses.go`, so that a first write always goes | `small_commands_wait_for_reserve` | `closed_without_memory`: a closed connection's write overwrote a confirmed one in 20 of 20 tries |
| The whole hold from its turn, so that every deadline counts from arrival | | `slow_commands_in_a_pipeline`: 24 of 36 commands failed with no fault |

Each trades a clean refusal for a wrong result, so they stay. The deadline is now worked out in one function.

So the code grew, where 600 fewer lines were expected: from 4,721 lines to about 5,400, of which 1,080 are the driver. About 270 of the new ones are [the wait of a lone read](lone-reads-wait.md). `pipeline` went from 95 methods to 85.

## Speed

The first version cost 11 to 18% more CPU at the pipelined peak, in three runs beside the old code on a busy machine.

- **A wrong guess:** a read ahead of 512 bytes cut the next pipeline in two. Reading on after a full one left 6 and 13%.
- **The cause:** counting who starts each call showed that most pipelines met a fence of about a millisecond, raised by another large pipeline on the same hot key. The commands before it were sent at once, as plain calls, and conflicted with the others' batches. The old code did that too, a little less often, for a reason that was not found.
- **The fix:** an ordered connection keeps its earlier commands for 5 ms while it waits for a fence. That gave 4 and 9% less CPU than the old code there.

On a quiet machine of 32 cores, `bench/yardstick` ran the commits before and after in turn, three times each. These are a gateway's µs of CPU for an operation:

| Load | Before | After |
|---|---|---|
| 1,800 a second, mixed | 173 to 176 | 175 to 180 |
| Peak, one request a connection | 105 to 113 | 110 to 113 |
| Peak, pipelined | 24.7 to 27.5 | 25.7 to 26.3 |

A second such comparison was of `ce999f9` with `acac7b99`, which also has the router's parts and the release's other changes. It gave 175 to 178 against 186 to 189, 107 to 110 against 113 to 115,
and 25.0 to 26.4 against 25.4 to 26.8. So a gateway there cost 6%, 5% and 1% more. Six more runs on a shared machine gave 3 to 6%. A profile at the peak did not show which change that is due to.

## Found on the way

`TestABanEndsOnAConnectionThatNeverPauses` failed in 3 of 100 runs before the move. A failure's reply waited for a rest by polling, and missed one that had ended between two polls. A rest now counts once it has happened, and 100 runs pass.
