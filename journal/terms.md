# Which losses are terms

A model-made review put eleven known issues down as beyond any store. Each argument was read again, by a model. The test is whether two pasts give the cluster the same messages and need different answers.
Their checks are in `test/faults/terms.txt`. They show the term, so they fail, and nothing more is built to make them fail less often.
Some of those that became terms after 0.9 are [expected failures again](changed-tests/old-demands-restored.md).

| Term | The two pasts | Holds? |
|---|---|---|
| A write without an answer appears after a read | A cut-off leader has logged it, or has not. The reader's majority is the same | Yes, for any store that reads without that leader. The history is linearizable |
| It overwrites a later write through another gateway | Its client has left and the close is on its way, or another client still waits | Yes, within the leeway. A [running script](bugs/overtaken-while-waiting.md) was filed with it, and could be fixed |
| The same through any gateway | A proxy holds the close back, or there is none | Yes |
| A write behind a failed one runs | It was held up, or is a retry by a client that has read the failure | Yes |
| A resend applies twice | The same `INCR`, or the next | Yes, unless the request [has a token](request-tokens.md) |
| Keys expire late after an outage | The cell was down for five minutes, or its clocks are five minutes fast | Only where no clock can be trusted. Downtime that is known now counts, so its check is no term |
| Writes vanish after `recover` | The machines are dead, or cut off | Yes, from inside. `--fence-command` asks the outside |
| `recover` cannot vouch without a condition | The survivor's peers died, or recovered the shard without it and then died | Yes. The plan now states the condition |
| Disks drop synced data | The write was dropped, or never came | Yes |
| `cjson` text depends on order | Two orders are stored already | Only as a choice: one order would break stored texts. It is a difference from Valkey, and no loss |
| A copy needs time and room | None. Bytes that no lasting disk has received are gone | Yes. Where some machine had both and the shard is lost all the same, it is a known issue |
| The promise is about pools | None. Five voters in three zones put two in one, and three are left after it | Yes, for five voters in three zones |
| A shard needs a way to its majority | The others are dead, or cut off and serving | Yes |
| A parked shard waits after one more fault | The other voter is dead, or cut off | Only for this design. Voters without rows could keep a majority, and [were not built](bugs/parked-then-one-fault.md). No answer is wrong |

A token does not order writes. One that was given up may still land after a later write, once. To settle it, send it again until it is answered, and only then go on.

## Rows of the known issues that became terms after 0.9

The rule was stricter than two pasts that look alike. A row could leave without a fix only if one Valkey that syncs each write does the same under the same fault, or if no copy of the data is left.
The turn of waiters, `TIME` across cells, the order of two connections' messages and a node cloned with its memory were allowed by choice. A model that had written none of the code tried to refute each row.

| Row | Test | What it showed |
|---|---|---|
| The only new copy crashes late | `TestTheOnlyNewCopyGoesOnAfterARestart` | It was no term. The fetch now [goes on](resuming-a-fetch.md) |
| One bad block in four replicas | `TestOpenBugAHoleInFourReplicasLosesWhatTheFifthMissed` | The fifth never had those writes, and the log is gone |
| Disks drop synced data | `disks_drop_synced_data` | No disk has the write |
| A write behind a failed one | `behind_failed_write_as_on_valkey` | Both run it |
| A script runs after its close | `closed_script_runs_on_valkey` | A paused Valkey took a job 8 s after the close |
| A pipeline applies twice | `resend_applies_twice_on_valkey` | After a pause of 3.5 s, Valkey's counters stood at 2. But spotkv's pipelines are slower, so they reach a library's 3 s with no fault sooner |
| Django Channels | `channels_as_on_valkey` | Of 1,800 messages a gateway lost 23, and an equally slow Valkey 14 |
| A message overtakes `SUBSCRIBE` | `unconfirmed_subscribe_as_on_valkey` | Of 300, gateways missed 190. Valkey missed 299, and 75 with a distant publisher too |
| Two connections' messages swap | `two_kinds_swap_on_valkey` | Valkey Cluster swapped 558 of 20,000. One Valkey swaps none |
| The old server takes writes | `old_master_writes_on_valkey` | So does the old master after Valkey's own `FAILOVER`, with a new file or a flag that overrides the saved one |
| `TIME` goes back | `time_goes_back_on_valkey` | It fell by 119 s |

Two rows were proposed, and refused:

- **phpredis** hides the error of an `EXEC` on Valkey too. But there the transaction has never applied. Under the same stall Valkey answers late and right.
- **Lifetimes end early** on Valkey when a slow clock is mended. But spotkv's case needs no wrong clock, only machines that stop and start in turn with no time daemon. Valkey is right then.

The expected failure on `TIME` across cells showed its fall in only 4 of 30 runs, and passed in silence otherwise. Its successor asks each cell in turn, and shows it every time.

**An unconfirmed subscriber in a failover.** Since exchanges keep messages, one is still missed if its shard's leader changes before the subscription is confirmed (`unconfirmed_subscriber_in_a_failover`, three runs of three).
A Valkey that stands still misses it too, and confirms the subscription all the same, if the publisher's connection was ready first (`unconfirmed_subscriber_in_a_stall_on_valkey`, three of three). So it is a term.

**A patient write that gets `UNKNOWN`** after its gateway was away for minutes is none. A gateway stood still for 290 s, and 17 writes of its 32 clients got that. None applied twice. A Valkey that stands still answers them all. `patient_write_outlasts_its_token` is its expected failure.
