# TIME went back between scripts (open)

**Found by** a model tester's histories, on real processes.

**How it showed.** The wall clocks were set back by 2 s, and the next script's `TIME` was 1.95 s before the last one's.

**Cause.** What rises is a reading in running time. The lead is added afterwards, and had fallen.

**Fix.** When its lead falls, a node has those readings leap by as much (`serve/setback.go`). `TIME` then rises by microseconds until the date has caught up. The log carries such a leap already, so no format changes.

**What is left.** `TIME` cannot both rise and be the date. While it waits, rate limiters stand still, and a lifetime that is set by `PEXPIREAT` from it is too long by up to the step.
After mending clocks that were a year ahead that would last a year. So a step of over 10 s is followed, as on Valkey.
The fall itself is not logged. So `TIME` can also go back if the leader changes during the step, to a node that saw it earlier or has started since.

The order is still only among scripts that declare a key of the shard. A shard that a script finds later cannot change the time that it was told, without another run of every such script. That was not built.

**Cost.** That wait, of up to 10 s.

**Test.** `TestTimeRisesWhenTheDateIsSetBack`; `test/faults/script_time_goes_back.py`. `TestOpenBugTimeGoesBackWithALargeStepOfTheDate` and `test/faults/script_time_repeats.py` show what is left.
