# Repairs stall behind a path that drops packets of under 1,280 bytes (open)

**Found by** a model-made reading of [the fix for larger packets](../packet-size.md).

**How it showed.** The path to one of nine machines dropped packets of over 1,200 bytes, and another machine died. After 60 s only 6 of 12 shards had a standby. In another run 3 had a voter that was "catching up".
That takes small writes, and then comes in about every second cluster. With values of 2 kB or more the machine was taken for dead, and its shards were repaired.

**Cause.** By reading: pings and small entries pass, so the machine looks sound, and is sent copies that never end.

**What was tried.** Nothing new. That page weighs five ways to detect such a path. A default of 576 bytes was weighed too: headers would then take 9% of every link, where they take 4%, and rescues need that rate.
The likeliest fix is to dial again with small packets after a connection has timed out. It was not built: every pause and cut also ends connections so, and those would then keep their small packets for good.

**Test.** `small_packets_lost.py` is expected to fail. It tries up to five clusters.
