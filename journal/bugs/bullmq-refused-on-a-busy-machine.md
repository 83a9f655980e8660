# A BullMQ queue without a tag was refused on an overloaded machine

**Found by** `test/clients`, in one of three runs of CI since trains. Five other stages shared the machine, and its load was near 200 on 32 cores.

**How it showed.** A `MULTI` of scripts got `NOTAPPLIED shard 24 has this key locked by a transaction that is not settled yet`. The queue with a tag was served.
`sim up --zone-delay` brings such refusals at will, so each attempt's rounds were traced there.

**Cause.** The queue's scripts share their keys, so they go in turn, and each takes several round trips. A command is refused once the turns before it outlast its hold. Four faults added to those turns:

| Fault | Fix |
|---|---|
| The shards' patience and the gateway's alarm were fixed times. An attempt that was only slow was aborted at its last step, and made again | Both follow the time that locking has lately taken (`txn/patience.go`). Each round that locks more keys renews the home's patience |
| A fetch that came in the entry of the last train's commit took that train's deletion for a later one. Every such attempt failed, also on a fast cluster: 19 of 39 in the test | A reply names the entry that it waits for |
| A job that was run again in company lost its ticket, and was refused by its own first attempt's locks | The train keeps it |
| The gateway never compiled a script of over 16 KiB, as most of BullMQ's are, so each run took a round trip to a node | It compiles up to 64 KiB |

Runs of 30 s that passed, of three each, with old and new side by side on a busy machine:

| Round trip between zones | Before | After |
|---|--:|--:|
| 60 ms | 2 | 3 |
| 80 ms | 0 | 3 |
| 100 ms | 0 | 1 |

**What cannot be mended.** A script that makes up its keys' names needs a round trip for each name that depends on the last, and a saved round. So a slow enough cluster still refuses it, much sooner than a queue with a tag.
About one attempt in seven is still made twice, since a key changed under it. By reading, that is the worker's blocking pop.

**Test.** `TestASlowClusterGetsNoMoreAttempts`, `TestASecondAttemptMeetsNoLockOfTheFirstAndMayTakeManyRounds`, `TestAScriptDoesNotTakeTheLastOnesDeletionForAChange` and `TestAnEngineAloneCompilesALongScript`.
