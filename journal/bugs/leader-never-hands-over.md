# The leader of a busy shard never handed over

**Found by** a model-made test of replication and membership.

**How it showed.** Four clients wrote values of 512 KiB to one shard on links of 100 Mbit/s. Its leader's machine got 30 s of notice, and led until it was taken. With two more voters doomed, the shard
neither moved nor parked, and lost its majority (`test/faults/waves/leader_never_hands_over.py`).

**Cause.** A transfer holds writes until the successor has them all, and had 100 ms for that. It then let the held writes in, so every try met a full queue, and each cost the node a turn.
Meanwhile the standby was promoted in the leader's place. An outgoing leader could leave that joint configuration only by a transfer, and nothing else happens in one.

**Fix.**
- Draining is not timed while the leader's own entries are uncommitted, since a write that was let in would only wait behind them. After that the successor has the time that its next entry needs on the links, renewed at each
  acknowledgement if the leader must go.
- A successor's acceptance lapses, so after a long drain it is asked again. The offer says how long a yes is to hold, since only the leader may see long round trips.
- Each failure doubles the patience, up to eight times, and the next try takes no new turn. Once a transfer has failed, parking goes first.
- An outgoing leader that has not handed over in a second commits the end of the joint configuration itself, and the others elect a leader.
- The queue itself is bounded in time: see [overload-not-parked](overload-not-parked.md).

**What else was tried.** Nothing.

**Cost.** A transfer on a busy shard holds writes for as long as its queue takes, and one round trip more. One that keeps failing holds them for up to 0.8 s a stage. Older followers ignore the time in the offer.

**Test.** The stories `transfer_under_load`, `transfer_to_a_slow_successor`, `transfer_that_always_fails` and `parking_of_a_busy_leader`. Stories now have links of a limited rate, and loads that go on.
`transfer_with_a_refused_timeout_now` used a slow successor to draw a refusal. That case now succeeds, so the story delays the order instead.
