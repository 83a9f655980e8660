# The Go client's `Scan` passed a write that it had given up

**Found by** a model tester of the clients, on real processes.

**How it showed.** A `Set` got `ErrUnknown`, a `Scan` did not find its key, and the key then appeared. The client promises that a later read tells whether such a write applied.

**Cause.** A page of the scan names no tag, so it waited only for given-up writes that name none. The gateway's `SCAN` asks to wait for all of them, and the client's did not.

**Fix.** It asks too. The client has no other read of a whole shard.

**Cost.** A scan waits for the shard's given-up writes to be settled.

**Test.** `TestAScanWaitsForTheGivenUpWritesOfEveryTag`; `go_scan_passes_a_write`.
