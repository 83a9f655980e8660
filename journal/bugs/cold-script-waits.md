# `EVALSHA` waited 4 s for another shard

**Found by** a model-made check of recorded histories.

**How it showed.** On a restarted gateway, with the shard that stores the script away, `EVALSHA` was answered after 4 s, which is after go-redis has sent it again.

**Cause.** The lookup was a read with a hold of its own, and the write's began only after it.

**Fix.** The lookup has a write's hold, and the command what is left of that.

**What else was tried.** Nothing. An early `NOSCRIPT` would be untrue, and an error for clients that do not fall back on `EVAL`.

**Cost.** Scripts are looked up for 2.5 s, where it was 4.

**Test.** `TestWritesAreAnsweredWithinOneHold`; `test/faults/commands/cold_script_waits.py`.
