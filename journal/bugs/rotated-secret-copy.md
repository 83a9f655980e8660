# A deleted secret went on reading data

**Found by** a model-made test of crashes, hangs and guards (`test/faults/backups/rotated_secret_copy.py`).

**How it showed.** After a rotation, `spotkv status` with the old secret was refused. An export that held only that secret read on for 48 s, and got all 50 MB.

**Cause.** The sweep for deleted secrets knew only the connections for frames. Those for copies were entered nowhere, on either side.

Reading the code showed a smaller gap. A closed connection's datagram key was dropped by its reader, which a full inbox can hold up. Until then its datagrams were taken, and afterwards the frames in its buffers.

**Fix.** The transport keeps the peer's key of every bulk connection, dialled or accepted, idle or busy, and the sweep closes them too. Once a connection is revoked, neither its datagrams nor its buffered frames are delivered.

**What else was tried.** Nothing.

**Cost.** A copy that was connected before step 2 of a rotation is cut at step 3, and made again.

**Test.** `TestACopyEndsWithItsSecret` and `TestNothingMoreIsTakenFromADeletedSecret` in `internal/driver/transport`.
