# Demotion and parking answered writes that no survivor had

**Found by** a new simulation of waves in which the machines that stay stall, restart, pause or are cut off. 10 of its first 300 seeds failed. It was not shown on real processes.

**Cause.** Writes that three doomed voters had saved waited for a survivor. But the rule went by the present voters, and two changes 3 s before a deadline turned it off:

- The leader demoted the voters that went first. Fewer than three doomed ones were left, so it answered the waiting writes.
- The shard parked on voters that went later. A sealed shard answered everything.

**Fix.** A leader keeps the deadline for which writes wait until they are answered. A seal names the last write if that still waits, so later leaders wait too (`replica/survivors.go`).

**What else was tried.** To count the outgoing voters of a joint configuration only put the answer off by one entry. Not to seal such a shard was weighed, but it would then serve no reads until it had three pools again.

**Cost.** A shard that parks on doomed machines beside a survivor that is away serves no reads until a survivor has its last write. The seal's part needs format 7.

**Test.** `TestAWriteGoesOnWaitingWhenItsVotersAreDemoted`, with a planted bug for each cause, and `TestNoWriteDiesBesideSurvivorsThatFalter`.
