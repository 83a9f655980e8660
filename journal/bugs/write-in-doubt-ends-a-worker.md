# A write that stays in doubt for a minute ends a worker

**Found by** a model tester, on real processes.

**How it showed.** In a stall of 70 s, a busy Celery worker and a socket.io server got `UNKNOWN`, and exited. On a Valkey that paused as long, both went on.

**Cause.** The gateway's token lives for two minutes, so a write that may have applied is tried for one. A [pause of the gateway](workers-quit-at-a-paused-gateway.md) of 14 s uses that minute up too.

**Partly fixed.** Celery's worker gets a close in place of the error, after which it reconnects. It still drops the task in hand if that write had not applied.
The others keep `UNKNOWN`. RQ and node-redis fail at a close too, and a driver that resends would apply the write twice.

**Weighed, and not built.**

- A longer life only moves the limit, and each write's row stays for as long.
- A sweep that spares these tokens after an outage. A replica's view of an outage is its own, so another leader may have swept already, and the write would apply twice.
- Tokens that live for days, and that their gateway removes once it has the reply. That would mend it. It needs a command in format 7, and a second write for each.

**Test.** `TestCelerysWorkerGetsACloseForAWriteThatStaysInDoubt`, which failed before, and `TestOpenBugAWorkersWriteInDoubtDoesNotOutlastALongStall`.

## The fix

The second option above fails only because a replica's view is its own. So the view became a row: each shard has a *horizon*, the sweep removes no token beyond it, and a request from before it that finds no record is refused.
[The manual](../../docs/replication.md#request-tokens) has the argument. The gateway now tries for as long as its client waits, and Celery's special close is gone.

The same rule closes a lead from a model-made reading: a gateway whose virtual machine is suspended, with its clocks, repeated a write whose token had expired. In the simulation of release 0.9, an `INCR` then counted 2, and a watched transaction that had applied answered nil.

| Option | Verdict |
|---|---|
| A leader sweeps only after it has served for a minute | It needs state in the leader, and a notion of serving. Two numbers in a row do the same: the horizon moves to before its *last* step |
| The retry carries its age | A suspended gateway does not know it |
| The birth is the gateway's wall clock | One that is three minutes behind would have every token refused. The router already follows the nodes' running time |
| A mark for each gateway, by its count of tokens | It needs no time at all, but a row for each gateway that ever ran, in every shard |
| Gateways name their oldest open write, and tokens live for a day otherwise | It also covers a gateway that is away for hours. But one stuck write keeps all of that gateway's tokens: 2.7 GB an hour at 5,000 writes a second |
| A transaction is checked when it stages its changes | A repeat whose `WATCH` is broken by its own first run stages nothing, and would answer nil. So the check is at the fetch |

**Cost.** A token stays for three to four minutes in place of two, and is 9 bytes longer. Each write with one reads one more row.

**What is left.** The write gets `UNKNOWN` if the shard of its first key serves for three minutes while the outcome stays unknown: the gateway is cut off or suspended, or has stood still for 45 s, or another shard of the transaction is away.
Below format 8 the limit is still a minute, and Celery's worker then gets the error in place of a close.

**Test.** `TestAWriteInDoubtOutlastsALongStall`, `TestAWriteWhoseTokenWasSweptIsNotRepeated` and `TestHiddenTokensAreSwept`, with five plants. The first two fail on 0.9. `patient_writes_outlast_a_long_stall.py` plays it on real processes.

## The second fix: the gateway says when it is done

The three minutes were the shard's guess at when a gateway is done with a token. Only the gateway knows, so it now says: once a minute it sends each shard that it has used one small write,
with the next token's number and the numbers that are still open there. The sweep removes what that covers, and puts the rest off. The horizon stays, a day back, for gateways that are gone.

| Option | Verdict |
|---|---|
| While it waits after a pause, the gateway asks for the token's record | It mends the check on real processes, whose pause is two minutes, but not a cut of four |
| Each write carries the gateway's oldest open token | No extra write. But a gateway that falls idle leaves its last tokens for a day, and every patient write changes a shared row |
| The horizon waits for the slowest gateway | One that has crashed keeps all the others' tokens for a day |
| One number for a gateway, without the list of open tokens | One stuck write keeps all later tokens, which is the 2.7 GB an hour above |
| The sweep spares an unsettled token, as it did before the horizon | Every pass would find it again at once. So it gets a later expiry, by its age: some 13 rewrites in all |

**Cost.** At most one more write a minute for each pair of a gateway and a shard that has patient writes. Tokens now go after two minutes, where they stayed for three to four.
A gateway that stops or dies leaves about 72 s of its tokens for up to 36 hours. I estimate 50 MB in all at 5,000 patient writes a second.

**What is left.** A write that stays in doubt for a day, while its shard serves, gets `UNKNOWN`. No shard can keep for ever what a gateway that never returns might want.

**Test.** `TestAWriteInDoubtOutlastsItsGatewaysAbsence` has the three stories that used to end in `UNKNOWN`, and `TestATokenInDoubtOutlastsItsGatewaysReportsAndKeepsNoOther` the reports, with three more plants.
`patient_write_outlasts_its_token.py` plays it on real processes.
