# Losses after a recovery

## The problem

Two scripts on real processes showed that `recover` worked only once. The simulation had always ended with its first recovery.

- The rebuilt shard had new ids, so every other survivor counted as removed and was deleted within two seconds, while the first copy
  could take minutes. One more loss then took every key, although a full copy had never failed.
- A shard that was recovered, healed, and then lost every replica was recreated with a version counted from what survivors knew: nothing.
  The planner remembered a higher one and ignored it. The command said "Done".

## Keeping copies

| Option | Verdict |
|---|---|
| Make the survivors learners of the rebuilt shard | Saves a copy, but their logs hold configurations that the rebuild skipped, and it mends only `recover`. A parked shard also drops learners that were silent for 5 s |
| Wait a fixed time before deleting | A copy has no fixed time |
| Delete once the configuration has three voters | A follower with an old configuration, or a shard whose voters are all dead, would say yes |
| **Delete only on the word of a leader that can save writes, or of a planner that has just heard so** | One rule for every way of leaving a shard |

A replica that applies its own removal has a quorum's fresh word, and goes unless the shard is parked. An install needs no rule: it replaces
an older replica atomically, with a later copy.

A kept replica becomes blank. Otherwise it would vote in its old configuration, and a second recovery would take it for a witness that no write is
missing, although the rebuilt shard may have saved some since.

## Numbering

| Option | Verdict |
|---|---|
| Ask the planner for its version | A new planner knows none, and gateways remember terms too |
| Let the planner accept a lower version if the old members are fenced | Leaves the gateways, and the ids of kept replicas |
| Count recoveries in every node's identity | A cell that lost every machine has lost the count |
| **Start the term, version and ids from the survivors' agreed time, times 1,024 a millisecond** | No state. They stay below 2^53 for two centuries |

This also mended a third fault, found by reading: a node knew a repeated order by the new id, so a second empty recreation on the same node did nothing.

The planted bug for this seemed to be caught at first, but by a seed that failed for another reason under the same check's name.
The second recovery now has a phase, and so a name, of its own.

## A cell that lost every machine

New nodes are steered into it, and know the dead only as ids and addresses in the atlas. `recover` fences those and recreates the shards. A cell that
still has no machine no longer stops the recovery of the others.
