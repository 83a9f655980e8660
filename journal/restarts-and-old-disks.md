# A restarted replica keeps its id

## The problem

Any restart may bring an old disk, even an image from the same run, and such a disk looks valid from inside. Its replica
has forgotten votes and acknowledgements. Raft assumes that never happens: one forgetful voter can elect a leader that lacks
a committed write, or elect two in one term.

## Options

| Option | Cost of one restart, with 500 replicas | Gap |
|---|---|---|
| Trust a disk with a current boot counter | Nothing | Misses an image taken during the last run |
| Readmit under a new replica id, reusing the data | 4 configuration entries a shard, one after another: 2,000 in all | None, but the node holds two ids per shard until the last commits, and a power loss in between must choose which to resume |
| Keep the id; admit it again behind a barrier | 1 empty entry a shard, shared by all that restarted together: 500 in all | None found |

The costs are counts, not timings. The starting design chose the second. Working out its power-loss case showed that it
needs a second mechanism anyway, the rule of a majority plus one under the old ids, and that this rule is safe only if
the same majority plus one also stores an entry of the new term. That entry already does all that a new id does.

## The choice

A replica starts in doubt, and marks its messages with a random number. It follows a leader as usual, but its votes,
acknowledgements and read confirmations do not count. A leader that sees a new number appends an entry, the barrier. When
the barrier has committed without the replica, and the replica holds it, the leader admits it.

- **Forgotten acknowledgements** no longer matter. Whatever they helped to commit is in the leader's log before the barrier.
- **Forgotten votes** cannot be used. A candidate that holds one has had the same log since before the restart, so it
  lacks the barrier, and a majority now refuses it.

Where no majority is sure, doubtful replicas count, less one (`Config.QuorumDespiteOne`), for the election and again for
the barrier. They wait 500 ms for sure voters first, unless every voter is present, so that a slow sure voter is not outvoted by two old disks.

## What it took beyond that

- **A candidate on an old disk can run for a term that it has already won.** Raft lets a voter repeat its vote for the
  same candidate, which would give one term two logs. Voters never repeat a vote; we never resend a request for one.
- **Heartbeats carry a commit index that the leader justifies with old acknowledgements.** A doubtful replica ignores it.
- **The library never lowers a follower's match index.** A follower that has lost acknowledged entries gets a whole copy.
- **Holding back all of a doubtful follower's acknowledgements stalls its catch-up,** since they drive flow control. The
  leader passes them on cut down to the commit index, where they can commit nothing.
- **The first plan treated a fresh copy as one more doubtful replica.** Then a deposed leader, waking after all its
  followers had moved on, could order copies to the old nodes and be admitted by them: one sure voter and three doubtful.
  So a replica that is known to have forgotten, being a fresh copy or having a damaged log, is *blank* and never counts.
- **Blank must be stored, and so must its end.** Otherwise a restart would launder it, or a power loss just after a move would leave a voter that may never vote.

Because a replica that comes back by accident is blank, deleted replicas need no tombstones.

## What it does not cover

Two old disks in one shard while no sure majority answers. And three restarted voters of five, with the other two gone
for good, wait for `spotkv recover`, though their disks are probably fine.

Nor does a shard that is parked on one voter come back by itself if that voter restarts. The starting design resumed it
("all, below three"), and the simulation forked its log that way; `simulation.md` has the story and the fix that failed.

Twins, two old disks and restarts on an intact disk were taken up later, in `one-voice.md`.

## How long a veto lasts

A refusal from a longer log first held doubtful votes back for 10 s, enough for two campaigns. About one seed in 100,000 lost the good voter's refusals for longer, just as the
others' wait ended, and a saved write with them. The veto now lasts as long as the wait itself. The price is that wait again if the good voter then dies.
