# Changed checks: large packets and early signals

Both came with the reports of their bugs, and were changed as they entered `test/faults`. Each fails on `ce999f9` in all its cases.

| Check | Old | New | Why as strict |
|---|---|---|---|
| `large_packets_lost.py` | Within 100 s the machine is emptied and all standbys are ready, or the status merely names it | Within 50 s all shards are healthy with standbys ready, for 5 s on end. So again after another machine dies. No write fails, and no status advises a recovery. Also with the planner as the machine | The old one could not pass if the path was made to work. The fault and the load are the same, the limit is shorter, and naming the machine is no longer enough |
| `early_signal.py` | A signal 0 to 30 ms after the start | A signal while the process is held at reading its settings, and a look at the units | It is **less** strict for the first milliseconds, in which no Go program can catch a signal, and where the old one still fails for `SIGUSR1`. For the rest it does not depend on timing, and it also checks the exit status |
