# TIME went back between scripts (open)

**Found by** a model tester's histories, on real processes.

**How it showed.** The wall clocks were set back by 2 s, and the next script's `TIME` was 1.95 s before the last one's.

**Cause.** What rises is a reading in running time. The lead is added afterwards, and had fallen.

**Fix.** When its lead falls, a node has those readings leap by as much (`serve/setback.go`). `TIME` then rises by microseconds until the date has caught up. The log carries such a leap already, so no format changes.

**What is left.** `TIME` cannot both rise and be the date. While it waits, rate limiters stand still, and a lifetime that is set by `PEXPIREAT` from it is too long by up to the step.
After mending clocks that were a year ahead that would last a year. So a step of over 10 s is followed, as on Valkey.
The fall itself is not logged. So `TIME` can also go back if the leader changes during the step, to a node that saw it earlier or has started since.

**A second fix.** The order was only among scripts that declared a key of the shard, since every run must be told the same time. A script that has read `TIME` and come to other keys now runs once more, with a time past all of theirs (`Retime`).
To move the time at each fetch would never end for one that names keys after it. That costs such scripts a round trip.

**A third fix.** Shards whose running time was on another scale had no say in that, so `TIME` fell between founded cells though their dates agreed. Their readings are now converted by the two leads, both ways (`Shifts.ForTold`).
Using that conversion for expiries too would be one rule less, but would end lifetimes early by as much as the cells' wall clocks differ. Cells whose dates differ still have no say, for the reason below.

**No fix is possible for a large step.** Let the date be set back by a day. Then `TIME` either falls, or is wrong by up to a day, and a lifetime that is set from it is too. Running it at half speed would keep limiters going, but be wrong for two days.

**Cost.** That wait, of up to 10 s.

**Test.** `TestTimeRisesWhenTheDateIsSetBack`; `TestTimeRisesOnAKeyThatNoScriptDeclares`; `test/faults/clocks/script_time_goes_back.py` and `script_time_repeats.py`. `TestTimeRisesAmongScriptsOfCellsWhoseRunningTimesDiffer` failed before the third fix. `TestTermTimeGoesBackWithALargeStepOfTheDate` and `TestTermTimeFallsAmongScriptsOfCellsWhoseDatesDiffer` show what is left.
