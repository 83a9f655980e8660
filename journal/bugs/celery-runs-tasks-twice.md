# Celery ran a task twice if its queue had another name

**Found by** a model tester of [the fix that made pops patient](pops-lose-jobs-in-a-stall.md).

**How it showed.** In a stall of 10 s, 4 of 200 chains on the queue `emails` ended twice. On a paused Valkey none did.

**Cause.** The push was an ordinary write, since no pattern can know the queue's name. It got `UNKNOWN`, and Celery sent it again.

**Fix.** With `@jobs`, a push is patient if its value is in Celery's envelope: it begins with `{"body": `, and has a `delivery_tag` near its end (`conn/patientkeys.go`). That is read from the command in hand, as a key's name is.

| Option | Verdict |
|---|---|
| Every push is patient | No list's write would be refused when it cannot be saved |
| Every push gets a token, and waits once it is in doubt | Each push costs a row more, and outlasts go-redis's 3 s, which resends it |
| A list that has waiters is patient | The sender's gateway need not have any, and it would go by the past |

**Cost.** Such a push has a token. An envelope of another shape is an ordinary write, as before.

**Test.** `TestAPushOfACeleryTaskIsPatientOnAnyQueue`; `celery_runs_tasks_twice_in_a_stall`, which was an expected failure.
