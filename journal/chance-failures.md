# Tests that could fail by chance

**The problem.** Three runs of CI in a row failed, each on one test that had passed before. With over 2,500 tests, one in a thousand for each is far too much.

## The search

Each package's tests were built once, and each test was repeated in fresh processes, with 2, 8 or 32 threads, on eight cores that 30 to 56 such processes shared.

| Mode | How | Finds |
|---|---|---|
| Plain, and `-race` | As CI builds them | Limits that need a fast machine |
| Shaken | A `-overlay` of the standard library: `randomizeScheduler` is on, and one `Mutex.Lock` in 8 to 512 first yields up to 256 times | Orders of goroutines, also in a `synctest` bubble |
| Stalled | The process gets `SIGSTOP` at random, for up to 0.05, 0.15, 0.4 or 1.2 s | Real timeouts |

That made three million runs in five hours of CPU, but most were of cheap tests. Those of a tenth of a second ran some hundred times, those of a second some tens of times, and the dearest only a few times.
The comparisons with Valkey and the simulation of connections are among those. The planner ran once, without `-large`, and `lab/detsim` not at all: both are seeded. A second run of some planner tests gave the same 63 figures.
The tests that use goroutines or real time were also read. The 86 plants that such tests catch ran 8,800 times, and none was missed.

## The finds

The rates are those of this search, and so far higher than CI's. [What was changed](changed-tests/chance-failures.md) is listed apart.

| Test | Rate | Cause |
|---|---|---|
| `scenarios`: `TestStandbysTakeOver…` | 4 in 53 | With next to no data the planner awaits no replacement. The survivors sometimes had every standby before one came |
| `threads`: `TestLongWorkOnOneProcessor…` | 3%, on busy cores | Probably another of Go's threads had taken the packet from the kernel, and lost its core. That was not traced |
| `gateway`: `TestAClientThatNeverReadsIsHeldBack` | 4 in about 10 | Its 500 round trips took over `hoardTime`, after which the gateway rightly drops the client |
| `txn`: `TestGatewaysThatWantTheSameKeysTakeTurns` | 2 orders in 150 | A request may give way twice: without a ticket, and after it has left the longer of two queues. A gateway's first request did both, and its last did the second, as the queues drained |
| `txn`: `TestAPipelineTakesAFewCallsForEachShard` | 2 in 175, shaken | It counted calls exactly while real timers ran |
| `gateway`: `TestFailuresSayWhat…`, `TestEachCommandOfABatch…` | 1 in 200, or less | A refusal is answered before its locks are released. The next try met one, went in turn, and its lost call then rightly gave `UNKNOWN` |
| `gateway`: `TestClientsThatNeverReadLeaveRoom…` | 1 in 10, shaken | The gateway looks for room and then takes it, with no lock. Two threads each put a reply of 1 MB into the last room of 8 MB |
| `gateway`: `TestChangesOfSubscriptionsDoNotQueue…` | Once, shaken | It published at the instant at which a withdrawn subscription's last write landed |
| `admin`: any test | Once, stalled | A fake node took every relayed question for a drain. Questions are relayed after 0.7 s |
| `admin`: `TestRecoverWaitsUntilATwinIsStopped` | 2 in 215 | Another test's node got the twin's freed port, and answered |
| `provider`: `newDoor` | 2 in 1,000, stalled | It lost its port between closing and listening again. Any scenario could have failed so. It now picks another |
| `poller`: `TestAShortReadHidesNothing` | Once, shaken | At urgent data Linux answers `EAGAIN` to a thread that has a signal pending: 4 times in 300 under a stream of `SIGURG`. A client that sends urgent data can so wait until its next packet |
| `poller`: `TestNothingIsReadWithinATick` | Once, shaken | Probably a starved writer never let ticks last for ten reads |
| `transport`: `TestGatheredPolls…` | Once, stalled | An answer that was 0.4 s late closed the short cut |
| `traffic`: two tests | Twice, stalled | A dial had 1 s |
| `cloud`: `TestANoticeCounts…`, and the mocks of S3 | By reading | A stall of 250 or 300 ms would have failed them |

**Wrong guesses.** `TestFailuresSayWhat…` first failed in a stall, and was only put on a fake clock. It failed there too. So repeat a test after its repair, whatever the story.
Moving the twin to 127.0.0.2 left it open to other runs of the same test. Starting the replacements of the standbys' scenario earlier left the race as it was.

**A fixed order.** `fixOrder` in `txn/order_test.go` admits one goroutine at a time, after `synctest.Wait`, by a hash of its name and a seed. The counts of 190 seeds were the same with 2, 8 and 32 threads.

## What is left

- A process that stands still for about a second can still fail tests of `admin`, whose nodes have 2 s to answer, and of `transport`, whose dials have 0.9 s. No stall of 0.4 s did after the repairs.
- Under `-race`, `TestAPipelineOfAnyLengthIsServed` takes 6 s of the 30 for which a client may leave its replies unread. It failed once, at a seventh of its speed. Larger values saved little.
- `TestBadInputClosesTheConnection` once got a frame from another process, which must have dialled a port that it had freed. Tests that dial a closed port are few, and do so for milliseconds.
- The long tests of `scenarios` ran only six times each, and the feed's three. All passed, but that cannot show a rate of a few in a hundred, as the standbys' was.

On the final code, the tests of `txn`, `conn`, `gateway` and `client` ran 110,000 more times without a failure, and the standbys' scenario 104 times.
