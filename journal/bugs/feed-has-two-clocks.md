# The feed's tools went by their own clocks

**Found by** model testers, on real processes.

**How it showed.** Each of these exited with 0.

| Trigger | Outcome | Check |
|---|---|---|
| The shipper's clock is ahead, even for 3 s | Restores and `changes --until` lacked all later writes, and an undo deleted good ones | `shippers_clock_cuts_the_feed_short`, `shippers_clock_cuts_a_restore_short` |
| None | An undo deleted keys that were made after it began | `undo_takes_later_writes` |
| All nodes' clocks are wrong for 15 s | A restore or the second region lacked every session | `clock_step_loses_keys_in_the_feed` |
| None | `restore --until now` lacked acknowledged writes | `restore_until_now_is_not_now` |
| None | An undo to just before a transaction's `ts_ms` missed it | `transaction_has_two_dates` |

**Cause.** Segments, bases and `now` had the tool's date, and changes the cluster's. No date said which lead it went by. `now` stood for `latest` in one reader, and two readers dated a transaction differently.

**Fix.** Every date is the cluster's, and goes with its lead. One reader converts them. [The feed's clock](../the-feeds-clock.md) has the design, and its cost.

**The fix bred three more,** which a model tester found: `reboot_moves_the_feeds_past`, `reboot_shortens_the_followers_lifetimes` and `restore_after_a_clock_step_drops_sessions`. They are among that page's wrong guesses.
In a fourth, a shipper of 0.10 could not decode a change with a lead, took the shards for silent, and wrote a gap (`old_shipper_makes_a_gap_in_an_upgrade`). Its fetch has no mark, so a leader now gives it changes without leads.
A second tester found four in those fixes: `second_step_drops_the_sessions`, `clock_set_right_reloads_for_ever`, `one_cells_clocks_stop_now` and `now_is_long_ago_after_an_outage`.

**Test.** `TestAStepOfTheClocksChangesNoRestore`, `TestAStepOfEitherRegionsClocksChangesNoLifetime`, `TestARebootMovesNoDateOfThePast`, `TestAPastDateMovesOnlyIfTheClocksWereSetBack`, `TestAnUndoTouchesOnlyTheMatchingKeysThatHaveChanged` and `feed_meets_clocks_and_places`.
The simulation now requires every confirmed write to be in the feed once it reaches a `now`, and every expiry to be exact. `TestFeedClockAndHistoryMutants` plants the bugs again.
