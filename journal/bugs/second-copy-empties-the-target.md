# A follower emptied its cluster to copy again

**Found by** a model-made trial as a new user, who kept a second cluster as a standby with `import --follow --events`. One gateway of the source restarted, and the source was lost a moment later. The standby had 0 of 30,000 keys.

**Cause.** Events that are sent during a break are lost, so each new link copies every key. To be rid of the keys that the source had deleted meanwhile, the follower first deleted all.
A full resynchronization by `PSYNC` did the same once its snapshot had arrived, and so did `--afresh`.

| Option | Against |
|---|---|
| Copy into other databases, and swap | Twice the disk, and there is no swap across shards |
| Remember the copied names in the follower, and then scan the cluster for others | Memory for every key: some gigabytes at 200 million keys |
| Scan the cluster afterwards, and ask the source about each key | A second pass over both. It does not work for a snapshot, which is not the source's present |
| **Write over the old keys, and then delete those whose stamp is older than the copy** | Chosen. Until the copy ends, each key is old or new, and deleted keys still show. The cluster needs room for both sides' keys |

Every key already has the stamp of its last write, and a hash's stamps rise through elections, splits and recoveries. So the follower makes one empty write in each shard (`_stamp`), keeps those stamps in memory, and gives them to the wipe.
An unfinished copy starts over anyway, so they need not be stored. That write also raises the shard's position, so nothing of an earlier copy can land after it and pass for new. A cut-over had used an empty wipe for the same purpose, and now uses this.

**A mistake.** I left the new command ungated, since an older node would only refuse it. But by then the follower had shut the cluster, and it ended with that error.
A model-made test found this (`follower_beside_old_nodes.py`). The program now refuses to follow or cut over below format 8, before it changes anything.

**Test.** `test/faults/imports/second_copy_empties_the_target.py`. Of 59,900 keys, release 0.9 left 0 with events and 935 with `PSYNC`. Now all are left, and its control shows that a whole copy still removes deleted keys.
`TestOldKeysStayUntilANewCopyIsWhole` adds a split in the middle of the copy.
