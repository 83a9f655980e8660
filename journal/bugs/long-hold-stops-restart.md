# After one long wait, no node could start again

**Found by** a model-made review of the design.

**How it showed.** One write waited at a gateway while over a million others went to its shard. After a restart every node exited with "the replica is from a later release" (`test/faults/pipelines/long_hold_stops_restart.py`).
The write waited because its own waiting had filled the memory for remembered replies (`test/faults/late_writes/write_blocks_itself.py`).

**Cause.** A shard remembers a gateway's replies from its oldest unfinished write on. Small ones had no limit, and the decoder refused a list of over 2^20 items, or a map of over 2^17, that the encoder had written.
Large replies had a limit, which also refused the one write whose end would free them.

**Fix.** The decoder of stored state takes all that the encoder can write. Starts, copies and backups share it, so such disks open again. A gateway's oldest write is no longer refused for the replies that it holds back.
Its later writes are refused as busy once the shard's replies fill the reservation, or at 2^19 of them, which keeps copies readable for older releases. No reply is dropped, since its write could then apply twice.

**What else was tried.** At first only the oldest write was let past. Three scripts then each ran twice, and on busy processors one still missed its hold. So a long script or large command passes too, up to twice the reservation.
To admit every oldest write, as the review proposed, would let a gateway that sends one write at a time pass the reservation by a large reply in every shard.

**Cost.** A gateway's writes to a shard wait for its oldest once it has that many replies behind it.

**Test.** `TestAStateOfAnySizeIsReadAgain`, and the story `memory_behind_a_waiting_write`.
