# A limit failed one command of a transaction, and the others applied

**Found by** a model that tried `0165adb7` as a new user. With its outbox at 128 MiB, `MULTI`, `SET`, `XADD` marked an order paid and added no event. The manual recommends that pattern.

**Cause.** Redis goes on after an error inside `EXEC`, and so did spotkv. But Redis's errors there are mistakes of the program, which show in its first test. A limit shows in production, and no program written for Redis looks for it.
Limits on a whole request already failed it whole, and so did any limit with `ONCE`.

**Fix.** One rule: a `resp.Refusal` fails its transaction or script, also under `redis.pcall`.

Going through every error found these that were limits and not marked so: a pattern of `HSCAN` and its kin, the count of `SRANDMEMBER` and its kin, a type that `RESTORE` lacks, a row that cannot be read,
and in Lua the size of a chunk, and the depth of a reply or of JSON. `NOSCRIPT` was marked and is Redis's own, so it still fails only its command, unless there is a token.

**Across tags** a shard's share has pieces of many requests, and no mark of which belong together.

| Option | Verdict |
|---|---|
| The gateway looks at the replies | Too late. A transaction has committed once its shares are saved |
| Mark each piece of a transaction in the share | Needs a new format, and gateways of 0.9 would keep the bug |
| **Any limit fails the share** | The gateway already answers that by sending fewer requests together, until the one at fault is alone. Nothing changes on the wire |

**Cost.** A pipeline across shards that meets a limit goes in smaller batches for a while. That was not timed.
`EXEC` replies with the limit's own error and not `EXECABORT`, since a shard cannot tell whether the lone request is a transaction. With a token it is `EXECABORT`, as before.

**Test.** `internal/redis/txn/limits_test.go` tries seven limits in four ways and six of scripts, on one tag and across tags, and shows that a pipeline's other commands run. `full_outbox.py`.
