# Scripts in the same millisecond drew the same random numbers

**Found by** a model-made test of what a Redis client sees (`test/faults/commands/script_random_repeats.py`).

**How it showed.** Eight clients placed orders under ids of 93 bits from `math.random`. Of 8,000 confirmed orders, 6 to 48 were overwritten by another with the same id.

**Cause.** A request's source was seeded with the shard's time, in milliseconds, and a count that belonged to its evaluator and began at zero.
A node has many evaluators and keeps making new ones, so their counts were often equal, as were those of different nodes. `SPOP`, `SRANDMEMBER`, `HRANDFIELD` and `ZRANDMEMBER` used the same source.

Behind that lay a second cause. Each script started a generator of 48 bits afresh, so even with good seeds two of about 20 million scripts would share all their numbers. Valkey's runs on from script to script, and does not repeat.

**Fix.** Each of a node's evaluators starts from 128 random bits (`command.Evaluators`). `math.random` draws straight from that source, unless the script has called `math.randomseed`.
The simulation's evaluators keep a fixed start, so its seeds replay.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestANodesEvaluatorsDrawApart` in `internal/redis/command`, and `TestScriptsThatShareOneDrawShareNoMore` in `internal/redis/script`.
