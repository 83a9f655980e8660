# A slow metadata service hid notices, and a doomed machine forgot its own

**Found by** model-made tests of the connectors, and of earlier testers' leads.

**How it showed.** With a mock of AWS's service that answers in 0.6 s, no node learned of its notice (`test/faults/waves/slow_aws_metadata.py`). A machine that outlived its deadline was given replicas again if its service
failed around then, or if an AWS spot notice stood beside an Auto Scaling group's signal (`test/faults/waves/notice_forgotten.py`).

**Cause.** The AWS library put its own limit of 500 ms on a client that it could still configure. And only a successful poll renewed a deadline, while a spot notice kept the group's state from being read.

**Fix.** The client is frozen, and each item has 2 s of its own, so four slow answers do not add up to a failure. A word says whether its deadline is only the earliest time. `Watch` repeats such a notice by its own timer, apart from the polls.
The group's state is read once a spot notice has been passed on.

**What else was tried.** Nothing.

**Cost.** One more request a poll on AWS during a spot notice.

**Test.** `TestASlowAWSServiceHidesNoNotice`, `TestALastingNoticeOutlastsAnOutageOfTheService` and `TestOutlivingAnEarliestTimeIsNoFalseAlarm`.
