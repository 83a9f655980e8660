# A standby made large writes miss their hold

**Found by** seed 9100004426 of `92107043`. The simulation's link was then made faster, and a model that read the change objected.

**How it showed.** A value of 1 MiB failed on links that carry it five times in 3.3 s of the hold's 4.

**Cause.** The leader sent it to the standby along with the voters, so its commit waited for a sixth crossing.

**Fix.** A standby's large append, and those behind it, leave once it has committed (`replica/fanout.go`). With three doomed voters nothing is held. The simulation has its old link again.

**Cost.** The standby gets a large entry one commit later.

**Test.** `TestAStandbyDoesNotDelayALargeValue`, on a link that is a tenth slower still. It was not played on real processes.
