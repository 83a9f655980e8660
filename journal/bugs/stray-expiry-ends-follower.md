# A stray key's expiry ended the follower

**Found by** a model tester, who tried the [fix for stray keys](follower-strays-stalls-and-stops.md) on real processes.

**How it showed.** A resharding that was given up had left copies of keys on another master. When one expired, the follower ended, and said that the source was resharded. Nothing was lost.

**Cause.** The master's deletion of a key outside its slots was taken for a moved slot.

**Fix.** A `DEL`, `UNLINK` or `HDEL` of one such key is passed over, as the key itself was. Any other write there, or a change of the master's slots, still stops the follower.

**Cost.** None.

**Test.** `TestAStrayKeysExpiryIsPassedOver`, and `stray_expiry_ends_follower.py`.
