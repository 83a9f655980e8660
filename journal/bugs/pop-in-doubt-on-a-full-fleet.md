# On a full fleet, one crash hung a worker for good

**Found by** a model tester of [the fix that made pops patient](pops-lose-jobs-in-a-stall.md).

**How it showed.** A worker drained a queue that had filled the fleet, and the queue's leader was killed. The worker took no job in the next 35 s, and a second one took a tenth of its share.

**Cause.** A full shard refused the record of a pop's token as growth. The gateway then sends the pop without it, but may not once the pop is in doubt.

**Fix.** The record of a gateway's token needs no room if its write adds nothing (`command/once.go`). So a pop on a full fleet also keeps its token, and loses no job in a stall there.

**Cost.** A full machine holds such records for about 20 s. A pop's is about the size of the job that it has freed.

**Test.** `TestTheRecordOfAGatewaysTokenNeedsRoomOnlyIfItsWriteDoes` and `full_fleet_and_a_crash_stop_the_workers`.
