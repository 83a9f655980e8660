# Which losses are terms

A model-made review put eleven known issues down as beyond any store. Each argument was read again, by a model. The test is whether two pasts give the cluster the same messages and need different answers.
Their checks are in `test/faults/terms.txt`. They show the term, so they fail, and nothing more is built to make them fail less often.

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
