# A rescue kept a source that would go before the copy ended

**Found by** a model tester of the core, on real processes. It had two faces, and each lost whole shards despite notice.

| What happened | Script |
|---|---|
| With no fault but notices, the only copy came from the holder in its own zone, which had 9 s left of the 12 that it needed. It began again, and missed the holders that lasted 10 s longer | `rescue_picks_a_source_that_goes_first` |
| One holder's link fell to 2 Mbit/s. Three or four of eight shards were lost, while five fast holders idled. A dead holder cost none | `slow_source_keeps_its_rescues` |

**Cause.** A source was chosen once, by its zone, if it had over 2 s left. Nothing looked at a fetch again while bytes came.

**Fix.** Each second the node asks of every running fetch whether it can end before its source does (`node/outrun.go`). If not, the fetch goes to a source that lasts long enough at that rate.
It also does if it would need over twice the time that is left, since another source may be faster. First copies that run together go to different sources, so a slow one holds up only one of them.

| Not chosen | Why |
|---|---|
| Choose by the size and the link's rate | The rate is often not stated, and the source's is never known |
| Always take the holder that lasts longest | All first copies would share one link, which may be the slow one |
| Fetch from a second source beside the first | Where the receiver's link is the limit, both would miss |
| Leave on any miss | With equal deadlines and a thin link of its own, a fetch would give up a near miss that a late cloud forgives |

A fetch loses what it has when it leaves. So it is judged by the better of its own average and all that the node took in the last second, which excuses a pause and a wait behind others. It leaves two sources at most.

**A wrong first form** took the size from the leader's order. That counts rows that no checkpoint has stored at their full length, so a second tester had it drop, twice, a copy that would have ended in time (`rescue_drops_a_copy_that_would_end_in_time`).
The source now measures what it will send, and says so in the snapshot's header. At first it left out the tables that it sends only in part, as with the feed on, and so a slow source was kept again (`feed_hides_a_slow_source`). It now guesses those from their indexes.
The same tester then had a dip of 2.5 s in the receiver's own link drop a third of a copy, which had waited behind another and so had a low average (`short_dip_costs_a_waiting_rescue`).
A fetch now leaves for a source that lasts no longer only if it has an eighth of itself at most, or could be made twice over at the best rate that it has seen.

**Cost.** A source compresses its unstored rows twice. Up to 2.6 s of the first source's work. First copies cross zones where they did not.

**What is left.** A source that says that it is waiting, and sends nothing, is not left. Nor is a slow one that has no notice, though the shard may park meanwhile. Nor one of 0.10, which tells no size.

**Tests.** `TestAFirstCopyLeavesASourceThatWouldGoBeforeItEnds` and `TestFirstCopiesThatRunTogetherHaveDifferentSources`.
