# False alarms about its disk delayed a slow machine's verdict on its network

**Found by** the seeded simulation: seed 2830001506 at `edc0d7a`, one of 1,809.

**How it showed.** A leader's packets became 40 ms late. It said that it was slow after 2.0 s, where the manual says 0.4 to 1 s, and kept its leaders meanwhile.

**Cause.** A verdict needs the neighbours' fresh figures, and asking for them is rationed. Its disk, as slow as theirs, had used up its turns, the last of them 50 ms before the fault.

**Fix.** A figure that did not stand out at the last asking gets one turn more. The rate in the long run is the same.

**What else was considered.** A ration for each figure would treble the pings of an overloaded cell, where all stand out.

**Cost.** Five more pings in a burst. Two figures that take turns at false alarms can still use that turn up.

**Test.** `TestFalseAlarmsOfOnePartDoNotDelayTheVerdictOnAnother`.
