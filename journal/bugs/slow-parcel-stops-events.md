# A parcel whose step took over a second was tried for ever

**Found by** a model tester of [the fix for events beside many patterns](events-lost-beside-patterns.md), on real processes.

**How it showed.** Beside 1,000 patterns such as `*:7`, no event of a shard came after an `MSET` of 10,000 keys. 0.8 stuck in the same way.
Below format 7 that fix had made it happen with longer patterns too, where 0.8 lost one write's events and went on.

**Cause.** A parcel's write had a deadline of a second, which was looked at again after its evaluation. And a step was not short, since matching a short pattern counted as no work.

**Fix.** The write gets a new number and deadline whenever it is admitted. A step counts the bytes of all patterns for each event.

**Cost.** More and shorter steps beside many patterns. Speed was not measured.

**Test.** `TestAParcelIsTakenHoweverLongItsStepTakes`; `test/faults/pubsub/slow_parcel_stops_events.py`.
