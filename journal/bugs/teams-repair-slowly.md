# With teams, repairs take longer and a wave moved five times its bytes (open in part)

**Found by** two tests of the planner's model, whose limits were then [raised](../changed-tests/teams.md). All figures are the model's.

## The bytes (fixed)

**Cause.** A tally of every order showed it. Replacements were awaited for twice the time that a machine takes to fill, which is seconds with little data.
The planner then formed teams for the smaller fleet and levelled it, and undid both when the replacements came. While those filled, survivors also passed copies among themselves.

**Fix.** Only standbys go by that short wait. Teams wait the full ten minutes, and so do moves between pools for balance or for a standby's family. While newcomers fill, such moves go only to them.

These are the bytes moved over those lost, with 30 s of notice. The first figure is before the replacements came.

| Shards on 24 machines | Before | After |
|--:|---|---|
| 120 | 2.91 + 2.31 | 1.00 + 1.04 |
| 2,400 | 0.79 + 1.10 | 0.79 + 1.02 |

What is left is the price of [standbys that do not wait](../teams.md#standbys-do-not-wait).

**What else was tried.** Holding back every move for spread or balance left a machine at 1.2 times its pool's mean through a drought.

## Four copies (a cost of teams)

Without standbys, after a pool and one more machine die silently, every shard has four copies after 5 to 9 s. It was under 5.
Up to 400 shards of one team are then down to three copies, which share few machines. The bound is the 1.5 s of waiting, and what those links need if they share the work perfectly.

| Sets drawn freely for a team | Sources, over six seeds | Bound | It took |
|--:|---|---|---|
| **8** | 4 to 14 | 4.3 to 7.8 s | 5.1 to 8.6 s |
| 16 | 5 to 16 | 4.4 to 6.6 s | 5.5 to 7.7 s |
| 64 | 8 to 19 | 4.5 to 6.3 s | 5.5 to 6.9 s |

So no order of copies gives 5 s, and neither does scattering the lazy voters, which doubles the exposure. It would take smaller teams, and so more prompt peers.
Deciding every shard before the first order gained nothing: 5.0 to 8.4 s. Standbys, which are the default, need no copy.

**Test.** `TestAWavesStandbysAreRebuiltInTheirZone` and `TestPoolAndOneMoreSilently`, with [these limits](../changed-tests/repairs-and-seeds.md).
The first limits, 5 s and 1.1 times the bytes, stand in `TestOpenBugAPoolAndOneMoreLeaveShardsOnThreeCopiesForOverFiveSeconds` and `TestOpenBugAWaveMovesTwiceItsBytes`.
