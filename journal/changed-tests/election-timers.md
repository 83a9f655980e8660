# Election tests that set the timer

Five tests in `replica/election_test.go` wrote to the election's times. Those are private to package `elect` now, so the tests move the clock instead, and assert what they did before.

- `TestLateVotesDoNotStallTheNextRound` never reached its second round. Its campaign was due, but the first round still had its time, so the late votes won term 3 and the test passed. With the clock moved there is a second round, and the test now requires term 4. The old text fails that.
- `TestASplitVoteIsRetriedAtThePaceOfItsRound` set the next campaign 3 s away. It now leaves the replica leaderless for 4 s, which puts that over a second away. The wait that it requires, 200 to 400 ms, is the same.

`TestDoomedReplicasSleepWhileAVoterStays` stopped transfers by counting 16 as running. It now sets their bound to zero.

**Second reading, by a model that did not write them.** Each test asserts what it did, and the first one more. The split vote still starts from a campaign that is due well past 400 ms, so its bounds still bite.
