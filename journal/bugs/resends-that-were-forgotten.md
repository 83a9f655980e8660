# Resends counted twice in a crowd, or behind an ordinary write

**Found by** a model tester of the clients, on real processes, who followed the lead of keys that had once been counted twice.

**How it showed.** Forty clients timed out in one stall, each with 200 patient `INCR`s, and sent them again: 3,104 keys were counted twice. And a patient `INCR` counted twice whenever an ordinary `SET` stood before it, and the client's timeout was under the hold.

**Cause.** The list of abandoned writes had 4,096 places, and dropped its oldest. And the short wait that counts for patient commands was used only if the queue's first command was patient.

**Fix.** Any unanswered patient command counts. The list is now a map that forgets nothing early.

| At the map's bound | Verdict |
|---|---|
| Drop the oldest, at a larger size | The same wrong answer in a larger crowd |
| Take every write for a resend until the overflow has expired | Right, but it stops a gateway's writes for 12 s |
| **Remember only a slot for each further digest** | Chosen. No resend is missed, and the share of other writes that get `UNKNOWN` grows with the overflow |

**Cost.** Up to about 6 MB after such a crowd, by estimate. A lookup no longer walks the list.

**Test.** `TestNoAbandonedWriteIsForgottenEarlyInACrowd`, `TestAResendIsKnownThoughAnOrdinaryWriteStoodBeforeThePatientOne`; `crowd_of_resends_is_forgotten`, `plain_write_in_front_hides_a_resend`.
