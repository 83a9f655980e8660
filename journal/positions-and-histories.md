# Positions in the feed, and their histories

## The problem

Three things were named by a number alone: a shard's change, a segment, and a line. Each number can be given twice: after a start from snapshots, in a place that is reverted or begun anew, and in the next feed.
Four readers each had their own handling of bases, overlaps and ends, so each missed other cases. The [bugs](bugs/position-names-no-history.md) all ended with "has every write".

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How does the feed see that a shard has gone back? | Each fetch names the index and date of the last change seen, and the leader compares its own row | A leap of the numbers when trusted copies elect. It misses disks that are reverted in place, and images without seals. A leap at each restart epoch catches those, but makes a gap of every power loss |
| What does that cost an idle shard? | The leader remembers the last mark that it vouched for, so it reads a row once a term at most | To fetch the last change again each round, for 200,000 shards |
| How does a follower see that its own shards have gone back? | Any restart epoch counts as a recovery, and it loads a base | A stamp of completeness in every shard, from which to replay. That spares the base after a power loss, but is a write to each shard in every inspection |
| How is a segment named? | By its digest, which covers all before it. Bases, checkpoints, plans and exports keep one | The feed's id, which a reverted place still has |
| A follower that is killed within a segment | It saves that segment's digest before it applies any of it. Its shards skip by position, and a rewritten segment would get the same ones | |
| How does a shipper know that it wrote to the true place? | It reads the last segment's index before the write, and that and its own after it | The id, once. A volume can come back between the write and the look |
| How do positions rise across feeds? | They begin with a serial, which starts at the date and rises as the running time does | The feed's id in front, which has no order. The date itself, which kept a wrong clock's hour: a model tester showed the next feed's positions below it |
| `changes` at the feed's end | It delivers all, and exits with 1 | 0 with a message, which no scheduler reads |

`backup.FeedReading` is now the only reader. It checks the history, leaves out what the base has, and converts dates. What to do at a gap stays with its four callers, since each does something else.

A base used to overlap the feed for an hour, as a guess at slow transactions. Each of its transactions has a part from before it was finished, which holds the feed's `Through` back until it is whole. So a minute is enough, for the clocks.
A cut-over therefore seldom needs the manifest of a pruned base.

## What it costs

- Three more small reads of the place for each segment, one of them before the write. They were not timed against S3.
- One more save of the follower's plan for each segment that has changes.
- A second region loads a base again after all voters of any one of its shards have rebooted or lost power.
- A search for the last segment looks at 13 numbers beyond it, and looked at one.

## What is left

- Below cluster format 9 a checkpoint has no digest, so that 0.10 can read it. A base of 0.10 has none either, and is judged by its date.
- A hole of over 4,096 segments, or one that is longer than what follows it, is seen only if it lies before the newest base.
- A feed that begins while the clocks are ahead has positions above those of a feed that begins before that time has truly come.
