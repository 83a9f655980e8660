# A BullMQ queue without a tag is refused on an overloaded machine (open)

**Found by** `test/clients`, in one of three runs of CI since trains. Five other stages shared the machine, and its load was near 200 on 32 cores.

**How it showed.** A `MULTI` of scripts got `NOTAPPLIED shard 24 has this key locked by a transaction that is not settled yet`. The queue with a tag was served.

**Cause.** Not traced. Nothing was fixed: the test is unchanged, and CI now runs it alone, so CI is unlikely to show this again. To see it, run `test/clients/run` beside the audit and the scenarios.
