# With five spot pools, all anchors stay on one on-demand machine (open)

**Found by** a model tester, on real processes. Release 0.8 does the same.

**How it showed.** All 64 anchors stayed on one on-demand machine while two others were empty. With seven pools they came to rest at 34, 15 and 15.

**Cause.** Not traced.

**Fix.** Not tried.

**Test.** None yet.
