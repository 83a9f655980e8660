# BullMQ's finished jobs ran twice after a stall

**Found by** a model tester, on real processes.

**How it showed.** Two producers added 100 jobs a second each through a stall of 10 s. Workers of another queue got `NOTAPPLIED` as they finished their jobs, and all six jobs ran again. The gateway held 51 of its 1,024 MiB.

**Cause.** No command could wait if its connection held over 4 KiB and the gateway over 32 MiB. That rule was meant for large lone reads. Each of BullMQ's calls carries 30 KB of source, so the producers passed the mark, and whoever failed next was refused.

**Fix.** No patient command is refused for memory (`conn/room.go`). Past that mark, connections with many waiting commands are no longer read. If memory runs short all the same, a patient command is put off.

**What is left.** A connection that piles up over 10 MB of unread input behind a waiting write can have that write refused, if the gateway is over a quarter full and others use the same tag. The gateway then has no way to see that its client is still there.

**Cost.** A counter for each patient command.

**Test.** `TestPatientCommandsThatFillTheMemoryWaitForRoom`, `TestCommandsThatWaitLeaveRoomForOtherShards` and `bullmq_gets_errors_in_a_stall`.
