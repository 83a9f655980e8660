# A seed said that a large value was sent again

**Found by** the seeded simulation: seed 2900033735, which replays at `54dfc73`.

**How it showed.** A `SET` of 1 MiB to a shard of five replicas took six crossings.

**Cause.** The check was wrong. A partition between the gateway and the leader had healed 0.52 s before. The gateway rations its pings to silent nodes, and its next to that one left 26 ms after the value.
So it sent the value through another voter, as it should. The trace has it once on each link. The story waited until no node took another for dead, but not for the gateway.

**Fix.** The story first writes until the gateway goes straight to the leader, and fails if that takes 5 s (`findLeader`). The limit on bytes is unchanged, and so is the product.

**What else was tried.** Nothing. Holding a large write for a ping would delay it whenever the leader really is cut off.

**Cost.** None. `docs/protocol.md` now says that a detour is one more crossing.

**Test.** `TestALargeValueCrossesEachLinkOnceAfterAPartition`, which fails as the seed did without that wait.
