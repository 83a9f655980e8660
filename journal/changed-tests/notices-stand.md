# Tests that expected a notice to end by itself

That rule [lost shards](../bugs/late-reclaim-undoes-the-rescue.md), and is gone.

| Test | Change |
|---|---|
| `TestADatedNoticeIsHeededOnAWrongClock`, `TestClocksThatJumpedBeforeANoticeDoNotOutliveIt`, `TestANoticeThatComesWhileTheClocksAreBackIsHeededInTime`, and `TestAFalseAlarmThatCameOnSlowClocksEndsWhenItIsWithdrawn`, which is renamed | Each ended by requiring the shard to unpark unasked. It must now stay parked for 135 s, and unpark within 10 s of the withdrawal. The limits on parking are the same |
| `TestNoticeWithoutATimeOutlastsTheFalseAlarmDelay` | It required reminders for two minutes and no longer. `TestANoticeThatIsAlreadyDueStands` requires one notice and no withdrawal in an hour |
| `TestALastingNoticeOutlastsAnOutageOfTheService`, `TestASpotNoticeStandsUntilItIsWithdrawn` | They required a reminder every 5 s. They now require the exact list of notices |
| `TestOutlivingAnEarliestTimeIsNoFalseAlarm`, `TestWatchTellsOnlyOfChanges` | They no longer ask for the flag `Lasting`, since every notice is |
| The plant "a notice that stands ends soon after its time" | It adds the timer, where it used to remove the exception |
