# The fault checks after the losses of 0.9 were closed

A model that had written none of the fixes read each for a likely break, and tried that on real processes. The machine was shared, with a load of 30 to 330 on 32 cores.

## What broke

| Fault | Cause | Check |
|---|---|---|
| A follower shut a cluster that had nodes of 0.9, and then failed | Its new command was not behind format 8 | `follower_beside_old_nodes` |
| `recover --discard-damaged` could not rebuild a shard of large strings, in 6 runs of 6 | A short bound of the bad block lay before the hash that was given up. Twelve random runs with collections had missed it | `recover_wipes_one_damaged` |
| After a power loss, shards waited for machines that had been replaced | The clock's wait for later logs counted them. No check had given a rebooted machine a new boot id | `replaced_machines_are_awaited` |
| A write landed after its gateway's pause, in 2 runs of 21 | [It had been read just before the pause](bugs/write-read-just-before-a-pause.md). The gateway's author met it with this check | `paused_gateway_lands_old_writes` |

All four are fixed. Most checks of `stops` still keep the boot id. Fourteen of them held once with a new one.

## What held

| Part | Attack |
|---|---|
| Limits | 33,558 mixed requests beside a full stream were whole or absent. Of 18,571 random commands with extreme arguments in a `MULTI`, a limit left none half applied. Through a gateway of 0.9, those across tags still half apply |
| Patient writes | 40 clients got no error, and counted nothing twice, through 290 s of a paused majority with a step of the clocks, and 290 s without any node |
| Kept messages | 35,360 subscriptions under faults got nothing from before them, and no gap, repeat or swap |
| `recover` | With one to three bad blocks and all six types, each key was whole or absent, and the printed flags restored the rest |
| Terraform | `count = 0`, `count = 1` and `for_each` on the module's call were refused |

One fault was found by reading only. If the subnets were not sorted under 0.9, a pool that is deleted and made again can share a subnet with another of its type.

## The checks

548 ran once, on three commits in turn: twelve subjects before the stops were changed, and then `stops`, `copies`, `upgrades`, `damage`, `loads` and `waves`.
Apart from those above, and those that were on `open.txt` or `terms.txt`, one was wrong. `script_time_goes_back` saw `TIME` fail to rise by under 5 ms, while the clocks were stepped back. It then held in 15 runs of 15, as on 0.9, and was not traced.
`many_shards_park` could not found its cluster under that load. Of `placement`, `operating`, `network`, `space` and `memory`, only the checks of CI and two mended ones ran.
