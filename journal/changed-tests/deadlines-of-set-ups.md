# Two deadlines that judged the machine

Both tests run in CI. Neither is about speed.

| Test | What was wrong | Now |
|---|---|---|
| `cli-scan` in `test/clients` | It loaded its 2,000 keys in one pipeline, with go-redis's default timeout of 3 s, just as 35 other workloads started. On six crowded cores the library resent the pipeline, and the gateway rightly answered `UNKNOWN` | The load has the suite's patience. The scan, and what it must list, are unchanged. Every workload that judges a library keeps its defaults |
| `rotate_generated_password` | Each of 400 reloads had 1 s. It also passed over any password that did not work alone, so it would have passed if none had | A reload has 30 s. Each password must work alone and beside the next, and the first failure ends the check |

**Checked** by a model that did not write the change. Both are as strict, and the second is stricter. Neither deadline was a promise, and the passwords come from a fixed seed.
