# Two fault checks are as strict as their finders made them again

A [reading of the changed tests](reading-since-0.8.md) found both weaker than they had been.

| Check | Was | Is | Result |
|---|---|---|---|
| `late_offers_slow_the_rescue` | The replacements started 15.5 s before the end | 9.5 s, as its finder had it | Release 0.9 lost no shard in two runs of two. 241 and 261 of about 2,850 writes failed |
| `paused_gateway_lands_old_writes` | It read once, 8 s after the pause, though the gateway keeps such writes for longer | It reads every second for 80 s, and an error no longer passes for a right value. Its keys are RQ's own, so their writes wait whatever the connection did before | It holds |

The second was tried on gateways that were changed to trust a client some seconds after a pause. With 0 and 4 s it found 15 and 18 of 20 writes overwritten.
With 10 s it found none, also after pauses of 30 and 60 s. So no planted bug is known that only the longer watch catches. Why the closes come through by then was not traced.

## Four checks that gave no verdict

Only their set-ups changed.

| Check | Why it gave none | Now |
|---|---|---|
| `cold_reads_ailing` | It waited for 32 healthy shards, but its hashes make them split into 41 | It waits for all that there are |
| `standbys_undone` | It waited for 16 standbys, but those of the stopped node's shards wait ten minutes for it | It waits for some |
| `overwrites_fill_disk`, `channels_as_on_valkey` | They ran out of time on a busy machine | They have longer to fill the disks, and to play |

`power_lost_during_moves` gave none in most runs: "no replica moved". A drain that outlived its cancellation was suspected first, wrongly. The first machine that it drained often held nothing, since its zone also has the anchor. It now drains the fullest machine that it has not drained yet.

`django_blank_cart` and `django_blank_in_overload` asked for the system's Python, and now use the runner's.
