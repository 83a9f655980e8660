# A far notice kept a machine empty after a near one was withdrawn

**Found by** a model tester, on real processes with a mock of Azure's metadata service.

**How it showed.** A `Redeploy` was announced for next week. A `Terminate` came on top, and was withdrawn. The machine went on leaving, with a deadline in seven days.

**Cause.** A notice that was once near stays so, since the time that a machine needs falls as it empties. That held for the next notice too.

**Fix.** A deadline that is over two minutes later than the announced one is judged afresh. Nothing else was tried.

**Cost.** None is known.

**Test.** `TestADistantNoticeIsAHintAgainOnceANearOneIsWithdrawn`, and `test/faults/waves/azure_far_notice_sticks.py`.
