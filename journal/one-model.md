# One model of a key, and one load generator

The simulation and the checker of real traffic each had a Porcupine model, with different rules for expiry and for writes of unknown outcome.
Sets, sorted sets and lists would have had to be written into both. Three programs each had their own loops to send load and to load data.

## The model

`check` now has one function from a key's content and a command to what Redis may answer, and one search over it. What differed between the two
became data on a call: the span in which its key may expire, whether it may see a key late, and the last moment at which an unknown write may land.
The simulation knows that last moment, from the session's next write, and real traffic does not.

The model returns a list of outcomes, because `SPOP` has several. That command is worth the trouble: a write evaluated twice, or on each
replica, shows there and nowhere else.

Two quicker checks stay, and each is tested against the model on random histories:

| Check | Why the search cannot replace it |
|---|---|
| By versions | A hot key has hundreds of operations in flight, and no search ends |
| Freshness | `spotkv bench` sends up to a million requests a second. At 32 bytes each, its history would fill 2 GiB in a minute |

Recording `bench` in full and checking it in rounds was considered and not built. It would pause a measurement, or compete with it for the cores.

Drawing the new types changed what every seed does, and three tests failed. Two were wrong and had passed by luck: one filled a random
member's disk and failed for 17 seeds of 24 before the change, and one counted a large value's crossings from a gateway with a stale route. The third
was a story that fails about one seed in a thousand. No history of a collection failed in 2,439 seeds.

## The generator

`loadgen.Load` has the open and the closed loop, and `loadgen.Sweep` the bulk loading. `traffic`, `bench` and `bench/families` are workloads: they say what
a request is and whether its answer is right. Making `bench` a setting of `traffic` would have put every request through one lock and one history,
and the generator's own ceiling is part of each published peak.

The loops differed in one way that mattered. `traffic` reuses the connection freed last, so that few are open. `bench` must spread over
all that it was given, since they lead to different servers. That is the one switch, `Rotate`.

Against Valkey, with 64 connections of 32 requests, three alternating runs gave 483,000, 612,000 and 709,000 a second before, and 555,000, 554,000 and
890,000 after. The box had a load of 80 on 32 cores, so that shows only that nothing large was lost.
