# A stray key's expiry ends the follower (open)

**Found by** a model tester, who tried the [fix for stray keys](follower-strays-stalls-and-stops.md) on real processes.

**How it showed.** A resharding that was given up had left copies of keys on another master. When one expired, the follower ended, and said that the source was resharded. Nothing was lost.

**Cause.** By reading, the master's deletion of a key outside its slots is taken for a moved slot.

**Fix.** Not tried.

**Test.** `stray_expiry_ends_follower.py`.
