# When one processor is too few

It is model-made. [One processor until more are needed](waking-threads.md) has why there is a governor at all.

## The problem

Three reports pulled the governor three ways. It stayed narrow when [starved](bugs/starved-process-keeps-one-processor.md), went wide after every pause, and [let a script silence a leader](bugs/slow-script-deposes-its-leader.md).
The last was a race, and has its own cure. The first two have one cause: processor time over wall time says what the host gave, and not what the process wanted.

## Options

| Signal | Starved | Paused | Why not |
|---|---|---|---|
| Delete the governor | Right | Always wide | A request at light load costs twice the CPU, and that is where a spot fleet lives |
| Use over 200 ms, a tester's patch | Never widens | Right | |
| Three late steps in a row, another's | Right | Widens | By reading, it also misses a node whose event loop is the work: that loop's steps begin on time |
| Time run plus time in the kernel's queue | Right beside busy programs | Right | A hypervisor's stolen time is in neither figure |
| Go's own idle time | | | It is brought up to date only by a garbage collection |
| **Whether the process ever catches up** | Right | Right | |

Only the last was built here. Once in 20 ms of processor time, a goroutine goes twice through Go's poller, which gets its turn only when nothing else can run.
If that takes under 200 µs, no work was waiting. It keeps asking until then. Five spans in a row without that answer make the process wide.
One pass is not enough: the poller may wake this goroutine ahead of the work that it found with it.

The old sign stays beside it. Clients that wait for their replies let a gateway catch up after each round, and still gain from more processors.

The way back had the same mistake. One processor was tried again below 1.4, though the host might give half of one. The bound now shrinks by what the host withheld when one was last too few, for up to 16 s.

## Figures

A quiet machine of 32 cores, three runs of each build in turn. Other checks ran on its other cores.

| | Before | After |
|---|---|---|
| Starved, at the first rate that one processor could not serve: median, ms | 827, 1,151, 772 | At 24,000 a second: 11, 12, 16 |
| Stopped for 30% of the time: share of the time on several processors, % | 6, 5, 3, 23, 23, 5 | 0 in all six |
| The same: µs an operation | 134, 111, 114, 107, 131, 110 | 123, 110, 116, 102, 113, 109 |
| The same: p99, ms. Each run drew its own stops | 160, 170, 303, 242, 231, 117 | 193, 352, 565, 209, 414, 446 |
| That looked like a cost, so it was run again with the same eight sets of stops | 291, 549, 128, 295, 193, 266, 250, 133 | 287, 541, 129, 291, 188, 270, 231, 133 |
| Those, while the machine's own host also stole 11 to 34%: share on several processors, % | 5 to 62 | 0 in all eight |
| The same: µs an operation | 123 to 145 | 110 to 124 |
| `bench/peak`, 16 connections: thousands a second | 10.6, 11.4, 11.8 | 12.0, 12.3, 12.7 |
| 64 | 25.5, 27.6, 27.4 | 27.5, 26.7, 29.9 |
| 512 | 59.3, 63.2, 69.2 | 62.7, 64.8, 71.1 |

## Wrong guesses

- That a shorter wait before narrowing would serve the paused gateway. Each change stops the world, which is dear on just those hosts. It was not built.
