# Refusing writes before a disk is full

## The problem

Six nodes with disks of 400 MB were written to until they filled. Every shard went down, reads and `DEL` too, since a delete is a write to the log and a node with no space called itself ailing.
New machines did not help, and machines wanted fell to one: it counted only machines that were staying. `--capacity-mb` stopped copies and no write.

## Who refuses

A leader has to know of its followers' disks, and space is a property of a machine, not of its 500 replicas.

| Option | Outcome |
|---|---|
| A full follower stops taking entries, and leaders go on while three pools have room | Not built. When a fleet fills, each shard would drop to three copies. The two left behind could never catch up, since the deletes come after the growth |
| A flag on each reply to an append | Not built. A quiet shard would hear late, and the planner and the status need the same fact |
| One flag in the machine's gossiped row, and any full member stops growth | Chosen |

Its weakness is that one machine can stop growth on all its shards. So the planner relieves a machine from 92% of its space, which now counts the disk as well as `--capacity-mb`. A machine that has no space at all
is ailing, and is passed over as before.

The leader evaluates a write before it proposes it, so it refuses by effect and needs no list of commands: a script that deletes more than it adds passes. Two writes free space by first adding a few bytes,
deleting a large hash and setting a lifetime, and get an allowance for that. The gateway fails the write at once. Held like other refusals, it would keep a `DEL` waiting behind it.

## What else it took

- **Deletes freed nothing.** They sat in memory until 32 MiB of log had gathered, which a full cluster never writes. A full node now checkpoints each second. Then Pebble did not compact them: the way out
  was still new machines. With [tables for each shard](file-layout.md), writes return after the deletes alone.
- **The news takes time.** The reserve covers that only if writes are bounded, so a node's leaders never write faster than would fill its free space in 32 s.
- **Capacity is not exact.** That would need credit from each follower for each write. A sixteenth is kept back instead, which must cover about four writes even one at a time: the simulation overran a 32nd that was a write and a half. Under flat-out writes to nodes of 50 MiB the fullest held 48.5.

## What the simulation found

Once its disks had sizes, it showed three faults in the first version:

- The reserve includes the largest replica, for compacting it. A copy that became the largest made its destination full, and was moved on, 800 times in two minutes. Room now counts that excess twice.
- Only each pool's lightest machine was offered a move, and it could be too small for the replica.
- A full on-demand machine could hand over only to spot machines, of which there might be none with room.

## Relief is a repair

Moves off a full machine began as routine ones with special cases. They waited for three calm seconds, which a wave never gives, and a spot machine could not hand over to an on-demand one.
Two tests for "cramped" also disagreed, so in one seed the planner added and dropped a learner 840 times.

| Option | Outcome |
|---|---|
| Count a full machine's voters as failing | Not built. It reuses the whole line for repair, but would empty a machine that needs to shed a 64th, and call its shards degraded |
| Rank its moves first among the routine ones | Not built. They would still wait for calm, and for kin |
| Order only enough moves to bring it to 92%, and book them as repairs | Chosen. The special cases left the balancer |

The price is that a fleet whose spot machines are all full takes up to 85% of the on-demand machines' space, which a wave then lacks.
