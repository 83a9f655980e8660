# The fault checks after the last fixes

All 624 ran once at `55aa7961`, fourteen at a time on 32 cores. The machine was not quiet: a sweep of seeds ran beside them at idle priority. 588 held.
Of the other 36, 27 are on `open.txt` or `terms.txt`. The rest:

| Check | Result | Run again |
|---|---|---|
| `two_histories_fence_two` | Wrong | Held in four of four. [It is open](bugs/shard-stays-down-after-two-histories.md) |
| `long_script_holds_shard` | Wrong: short requests waited | Held in two of two, as on release 0.8. It was wrong under load at `a5f2e37d` too |
| `cold_reads_ailing`, `standbys_undone` | No verdict | Their set-up fails in the same way on release 0.8 |
| `commit_drops_its_half` | No verdict: a request timed out | Held once |
| `sidekiq_drops_scheduled_jobs` | No verdict: the wrong Ruby | Held once |
| `power_lost_during_moves` | No verdict: no replica moved | The same, and in one of two runs at `a5f2e37d`. Not traced |
| `overwrites_fill_disk`, `channels_as_on_valkey` | No verdict: out of time | |

78 checks of bugs that were known at release 0.8 ran twice more. All held in three runs of three, but for four on `open.txt`: `phpredis_hides_errors`, `others_keep_filling`, `clean_stop_then_loss` and `moves_miss_notice`.
A model-made load with its own checker recorded clients' requests under faults at the same commit, and found no broken promise.
