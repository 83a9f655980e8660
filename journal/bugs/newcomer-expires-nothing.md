# A new machine expired no key for its first 2 s

**Found by** the simulation, in seed 3200025797 at `85c4a91`.

**How it showed.** After a wave, with every clock right, a key with 42 ms to live was still read 560 ms later.

**Cause.** A node expires nothing until a peer has told it the [ceiling](clocks-jump-together.md). One that a seed of another cell had welcomed asked while its table held only itself, and asked again only after 2 s.

**Fix.** A census that found nobody to ask is repeated after 100 ms, while the ceiling is unknown.

**Cost.** None.

**Test.** `TestANewNodeSoonKnowsByWhatTimeKeysExpire`. That seed passes at that commit with this change.
