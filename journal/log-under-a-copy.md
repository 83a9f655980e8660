# The log under a copy

A shard of 280 MB, overwritten at 8 MB a second on nodes of 64 MiB, never got its fifth copy back. A copy is of use only with
the log that follows it. That log was in memory, and was cut once it passed twice its budget, so each copy arrived too old.
The simulation had missed it because its copies took a fixed time and its shards held a few hundred bytes.

## Options

Only the last was built. The rest fell to arithmetic or to reading.

| Option | Verdict |
|---|---|
| Slow the writers so that the log fits in memory | They get the copy's rate times log over shard: 4% of it in that case, and 0.6% for 10 GB on a node of 512 MiB. A copy that only queues would slow them too |
| Keep the node's shared log on disk | Pins every shard's writes for one shard's sake, and needs an index into it |
| Copy again, but only the rows that changed | Needs the changed keys, which are unbounded for small values, and an install that merges |
| Copy range by range while the new member follows the log | No log to keep, but a half-filled replica that must never vote, serve or be a source |
| The source sends the log beside the rows | Survives leaders, but changes the copy's stream and the install, which are to become plain file copies |
| **Every replica spools the entries that a member needs** | Scratch files, never synced. Losing one costs a copy and nothing else, so it adds nothing to the safety argument |

The leader puts the index to keep on its appends, so its successor has the log too. With the spool, that shard has five copies
8 to 9 s after the notice, and its writers keep their 8 MB a second.

## Ending

A kept log is not enough if it grows faster than the member takes it. Writers get an allowance *A*, the larger of the shard's size and
four times the log's reservation, plus half of what the member acknowledges. If it starts *D* behind, they write *W* ≤ *A* + (*D* + *W*)/2,
so *W* ≤ 2*A* + *D*, and the move ends. No rate is estimated, and most moves never spend *A*. While the member acknowledges nothing they get
1 MiB a second, so a stuck copy stops no shard. A voter that merely lags slows nobody, until it needs a copy.

## What went wrong

- **A new leader had the copy made twice,** with the whole log at hand. It ordered one no older than its own applied index, so the node
  installed the first and at once fetched another. The simulated story found it on its first run.
- **A cache of loaded runs failed twice.** With a limit, a run that found no room waited for the next nudge: four entries a second, in 3 of
  3,000 seeds. With a queue as well, runs read ahead for a follower that then fell back held the room until a sweep every 2 s. So the cache
  went: a run is fed to Raft when it is loaded, and dropped. A follower whose window is full costs a second read from the page cache.

## Urgency

With 10 ms of standing delay on a link of unknown rate, a routine copy kept 2 MiB/s and one for a shard with two safe copies 16 KiB/s.
Giving all the routine floor flooded a link of 200 kB/s tenfold in the model. The floor now starts only once a path has slowed to 64 KiB/s
and the delay is still there. The test of that order then found a second inversion: a delay between half the target and the target held an urgent
copy at its first rate for good, while a less urgent one fell through to the floor.

## Copied twice

One seed in 1,500 still copied the busy shard again, for two reasons. Both were the leader's knowledge going astray, and not the spool.

- **A late message undid the order to keep the log.** Relayed appends can wait 250 ms, and one from before the move said to keep nothing. A follower now takes that index only from a message
  whose commit index is as new as its own. Sending the slowest member's position in every append would make late messages harmless too, but costs bytes between zones on every write; it was not built.
- **There were two meanings of caught up.** A learner was promoted within 1,000 entries, here a second behind, while its leader still slowed writers for it. The next leader saw a voter that merely lagged,
  and let it fall behind the log. Now a member is caught up only once its catch-up has ended. Slowing writers for any lagging voter was rejected: one slow machine would set a hot shard's rate.

## For a standby

The spool was let go only once the disk had less than the log's share of memory left, long after the machine had become full. Building one standby under 8 MB/s of
writes, on disks of 750 MB, had 22 to 41% of new keys refused. It now goes that much *before* the machine is full.

Followers cannot tell whom the leader's index is kept for, so a cramped follower spools for nobody, which at worst costs a second snapshot. Never spooling a standby's
log on followers would save four fifths of those writes, but a change of leader would then copy a busy shard twice. Counting the spool as free space would race its deletion. Neither was built.

That was not all: one or two writes in 1,200 were still refused, with nothing in the spool. A table of each disk over time showed two more causes.

- **The source held tables that a merge had replaced,** up to 300 MB for a shard of 150. Refusing routine snapshots on a cramped disk would also stop the moves that empty it. So they are broken off only at the moment when the machine would become full.
- **The standby was dropped and built again every 10 s,** since its own machine's space dipped at each merge. A node now reports the most that it could hold in the last 15 to 30 s. Its room for snapshots, and being full, are still current.
