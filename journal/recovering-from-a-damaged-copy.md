# Recovering from a damaged copy

## The problem

The known issue was narrow. A member that had missed a split gave up the whole upper half if one block of it was bad, since it could not count the rows.
To keep those rows would have gained nothing, because `recover` could not rebuild from any copy with a bad block. It recreated the shard empty.
On real processes, three wrong bytes in the last copy cost 800 of 800 keys. So the kind is wider: **a bad block in a last copy cost the whole shard.**

## Options

Only the chosen one was built.

| Option | For | Against |
|---|---|---|
| Rebuild first, and then mend with an empty patch | Uses the store's mend, which is paced and needs no memory | Two durable steps. Between them the replica's state must name the holes that it may give up. If that note outlived the mend, a later bad block there would drop rows in silence |
| Mend with an empty patch first, and then rebuild | No note | After a crash between the two, the replica looks sound and lacks keys. Returning voters could elect it |
| Have `recover` fetch the readable rows, write a backup of them, and recreate the shard empty | A restore makes every count right by construction | It needs a backup of part of a shard, copies from replicas without a leader, and a second command. It loses the unapplied log |
| Find the holes by bisecting over failed scans | Needs nothing of the store | A hole spans some 2^50 hashes, so the search must stop at some width, and then gives up readable keys |
| **Read the rest into memory, count it, and store it by one checkpoint** | One atomic step, in the same commit as the new configuration | It holds one shard in memory, and blocks the node's thread for one scan, as a recovery across a split already does |

## The rules

- **Whole hashes go.** A collection's rows share its tag's hash, so a hole that is widened to hashes leaves no key in part. The hash just after a hole goes too, since its first rows may be inside.
- **The plan names them** before anything changes, as flags for `restore --hashes`. The order to rebuild carries those hashes, and the node refuses if it meets any other damage.
- **A relic's totals are never trusted.** A count across a bad block is wrong, so every shard that is rebuilt from a relic is counted again. That needs no flag in its state.
  Release 0.9 would trust them, so such relics wait for format 8.
- Prepared transactions are released, since their rows may be among the lost. The plan already warns of that for any shard that may have lost a write.

## Figures

`test/faults/recover/recover_keeps_readable_keys.py` has 800 hashes of 12 kB in two databases, and one bad block. Release 0.9 lost all 800. This lost 6, and the printed flags restored just those.
`TestARecoveryLosesOnlyTheKeysOfABadBlock` plays twelve stories, with the block in either half, before and after a missed split, and with none. Ten fail without the change.
The time that the node's thread is blocked was not measured.

## What went wrong

A table's index keeps only as much of a key as it needs. I padded such a bound with zeros to get its hash, but the bound sorts *before* that hash's rows. So the scan of the sound part ran into the bad block, and `recover` refused for ever.
My check missed it, and so did twelve random runs, since collections' keys make long bounds. The old check `recover_wipes_one_damaged.py`, which has strings, showed it six times of six. I had not run it.

## What it leaves

- A shard keeps its alarms, and its queue of deleted collections, at its first hash. If the block is there, some expiry events come late, and the rows of collections that were being swept stay as garbage.
- If the damaged survivor has yet to split, the child's lost hashes are known only after its parent is rebuilt. `recover` then stops, and shows them when it is run again.
- A sound copy is still preferred to a damaged one with a longer log.
