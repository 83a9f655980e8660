# The only new copy crashed, and lacked the writes that were confirmed during its fetch

**Found by** reading. A model tester then showed it on real processes, with `test/faults/waves/d1_only_new_copy_crashes.py`.

**How it showed.** All five voters had notice. The one machine that stayed was killed just after it had stored its copy. `recover` lacked 335 of the 343 writes that were confirmed during the notice.

**Cause.** The gate on answers was open while every survivor was still fetching. Reading for the same mistake found three more ways through it:

- Only the third deadline counted. Two voters with a longer notice passed for survivors, so nothing waited for the copy that truly stayed.
- A silent survivor was missed only in the last 30 s, or if no other machine stayed. That machine's copy may never end.
- A survivor that was ailing, or had been dropped and then given up as gone, was not missed at all.

**Fix.** One rule, for each deadline from the third on: a write is answered only if a member that outlasts it has synced the write, or every copy on its way has pledged it (`replica/survivors.go`, `pledge.go`).
The leader sends committed entries beside the snapshot. The node keeps them in memory, and stores them with the rows in one change. It needs format 7.

**What else was weighed.** To refuse all writes during the fetch is simpler, but stops every shard of a doomed cell for as long as it waits in the queue. To let writes run beside two copies loses them if one crashes and the other is slow.
In the first version a node with very little memory pledged one entry and no more. A planted bug that was no longer caught showed that.

**Cost.** While a shard's only survivors are fetching, a write takes one more round trip, to the slowest of them. Writes are refused, and reads may wait, until a survivor takes the log:

- if a survivor is silent or ailing and no other follows, now for the whole of a long notice;
- if the one that fetches has an older replica, or the cluster is still at format 6;
- if the entries that wait on a node pass a quarter of its memory for logs.

**What no gate can keep.** If no copy ends before the deadline, the shard is lost with all its writes, old and new.

**Test.** `detsim/custody.go` checks the true disks at each acknowledgement and each stored copy, in every seed. `custody_test.go` has four stories, each with a planted bug that it catches.
