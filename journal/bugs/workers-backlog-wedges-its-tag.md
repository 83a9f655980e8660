# A backlog behind a worker's waiting write wedged its tag

**Found by** a model tester, on real processes. It came with [the fix that lets workers' writes wait](workers-quit-in-a-stall.md), and was never released.

**How it showed.** A socket.io server sent 500 kB a second while shards were parked for 20 s. Afterwards no event flowed, and the gateway's other clients could neither read nor write that tag.

**Cause.** A connection that goes blind fences the writes that count as sent, until its calls have ended. One that rests between two tries counts so, but has no call. Nothing lifted the fence, and no try may begin behind one.

**Fix.** It fences only if a call is in flight. The next try then raises its own fence and probes, as any blind connection's write does. The two other places that raise a connection's fence always have a batch or a probe in flight.

**Cost.** None.

**Test.** `TestABacklogBehindAWorkersWaitingWriteWedgesNothing`, which failed before; `test/faults/libraries/socket_io_wedges_after_parking.py` and `workers_pipeline_wedges_its_tag.py`.
