# Resuming a fetch

## The problem

All holders of a shard have notice, and one machine fetches it. Its process restarts after 16 s of a copy that takes 18. The fetch began again, and the shard was lost, though the link had room ([the bug](bugs/one-pool-fetches-one-copy.md)).

## Options

| Option | For | Against |
|---|---|---|
| The source keeps the snapshot, and the receiver installs that older one. This was the first attempt, and was left in parts | Only bytes are skipped | The leader must send the writes since again, and they wait in memory. A copy could be stored before they had come. It changes the pledge, and so needs a new argument. The receiver also wrote every stream to a second file |
| Take a fresh snapshot, and skip the tables that the receiver has | The source keeps nothing | One merge or checkpoint in between spoils it. So does one write, if the shard's rows are still in memory |
| Keep a range of keys, and fetch the rest from anyone | Any source will do | Tables travel one after another, so no range is whole until the end. The two parts would be of different times |
| **The source keeps the snapshot, and adds a table of all that has changed since** | What arrives is the shard as it is now. To the pledge, the log and Raft it is a fresh fetch | The source compares two snapshots, and the receiver must go back to the same source |

The last was built, with the second as its fallback for a source that has restarted.

## How it works

- A snapshot's body is only tables. The sender makes tables of the rows that have none, so the receiver's file is the very bytes that were sent. No second file is written.
  That replaced the one Zstandard stream of rows which had [mended their size](bugs/split-shard-travels-uncompressed.md) shortly before, and it spares a split shard the pass that counted its rows.
- An empty file beside it names the shard and the source. Nothing is synced for this. The receiver offers the length and checksum of its sound blocks, and the source goes on only if it can make the same bytes.
- The comparison skips the tables that both snapshots share. Only after a merge or a split does it read the whole shard twice.
- The node waits up to a second for the former source, and again whenever it has gained something.

## Costs

| Where | What |
|---|---|
| Every rescue or repair of 64 KiB or more | One empty file is made and deleted |
| A source whose receiver has gone | It keeps up to eight snapshots for two minutes, with their tables and unstored rows. That memory is in no budget. A full node lets them go at once |
| A receiver | It keeps the file for 30 s. When it goes on, it copies that to a new file, so it needs the room twice for a moment |
| Tables that were made on the way | Their indexes are not in the cache when they arrive, so the first read of each part takes one more read of the disk |

None of these was timed.

## What went wrong

A model tester hung the disk of a new machine that held nothing (`hung_label_hides_a_hung_newcomer`). The first call to meet that was the creation of the empty file, which was not timed as [writes of tables are](bugs/hung-table-writes.md).
So the machine never counted as ailing, and kept the rescues that it had been given. That call is now timed too (`TestAFetchThatHangsAtItsLabelIsTimed`).

## What it leaves

- If the source itself goes, the fetch begins again from another.
- Routine copies, and copies from or to release 0.10, begin again.
- A crash of the receiver loses the last 256 KiB, and the block that was under way. A large value is one block.

## Tests

`TestAFetchThatIsInterruptedEndsWithTheShardAsItIsThen` cuts a fetch three times, with writes, checkpoints, merges and splits between. `TestAFetchGoesOnAfterItsReceiverHasCrashed` does it with two stores.
The simulation only shortens a resumed fetch, and so tests the choice of the source. There the shard outlives an absence of up to 8 s, of the 12 that the notice has to spare.
