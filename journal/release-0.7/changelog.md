# Changelog

## The seventh release, `ce999f9`

### To upgrade

From `3913ea9`, `54dfc73`, `805eb72` or `19472a2`, upgrade node by node under load. The formats are those of `3913ea9`. Read the tables of the releases in between too.

| If you | Then |
|---|---|
| Stop a whole cluster with `SIGTERM`, with pauses of over 5 s | Use `SIGUSR1` to all at once, or `SIGINT`. Shards now park on the last machine, and need `recover --accept-data-loss` if it reboots |
| Load from dozens of connections at once, each with megabytes of small commands on the same keys | Read the replies every few thousand commands, or some writes are refused |
| Run a gateway close to its memory limit | Allow a thirty-second of `--memory-mb` more, and 10 MiB at least |

### Fixed: lost writes and wrong answers

- A transaction with a script or a move across tags no longer runs and finds a watched key or field expired.
- In an outage the status no longer shows silent machines as empty, and one full or ailing machine no longer makes its pool want hundreds.
- A small write that was given up can overwrite one through another gateway only if the two were sent within 2 ms, where that was 10 ms or more. More writes of hot keys take a second round trip.
- A write that was given up while it waited at its leader, for a lock, the disk or a worker, no longer overwrites a later one through another gateway.
- When a wave takes a whole cell, a shard parks on a last voter that outlasts the rest by over 5 s, and can move to new machines. So a cell that is shut down by `SIGTERM` with such a pause needs `recover --accept-data-loss` if that voter reboots or does not return: use `SIGUSR1` or `SIGINT`.
- `recover` no longer takes the shorter log of two processes that run as one node and have not met. It takes 3 s longer where a survivor has changed its address.
- A gateway that is short of memory no longer starts a closed connection's pipeline after later writes of its keys.
- Clocks that have jumped ahead no longer make a node take a true notice for a false alarm.
- One clock that is left ahead after a mended jump no longer lengthens locks, ends keys early, or has `trust-clocks` delete live keys.
- `trust-clocks` waits out a step back under a new planner too, and one cell's refusal no longer keeps it from the others.
- After a mended jump of the clocks, a gateway no longer dates its writes ahead for good, which let given-up ones overwrite later ones.
- A script's `TIME` runs on while the clocks are back, so an expiry that is counted from it does not come early when they are mended.
- A write no longer lands after its `UNKNOWN` when its gateway's and its leader's clocks are slightly ahead, a shard's time stands still, or a cell has restarted without a majority.

### Fixed: outages, hangs and crashes

- After `SIGUSR1` to all nodes at once, the last to stop leave a stop record too, so their shards outlast a reboot from which one machine does not return.
- A fast clock on a gateway and a faster one on a leader no longer get every write refused.
- A pipeline of slow commands on whole collections, such as `ZUNIONSTORE`, no longer ends in `UNKNOWN`.
- The operator's commands refuse a pipe as `--secret-file` at once. They said that it held no secret, or waited.
- A script across tags that looks up thousands of long members is no longer told that 8 MB exceed 12 MiB.
- A spot notice of AWS that comes while most clocks have gone back is heeded in time.
- A spot notice is no longer taken for a false alarm after `SIGTERM`, or after a jump of the clocks. Shards lost their majority that way.
- `DEL` works after another program has filled the disks of most of a shard's voters. For that, a node with 512 MiB of rows keeps a file of 64 MiB.
- An error for one item of AWS's metadata service no longer hides a notice or a hint in another.
- A script across tags is no longer refused for rows that were fetched on a guess from one shard.
- A script across tags that reads a little of each of a thousand small collections is no longer refused as over 12 MiB, unless it fails at each nil.
- `SINTER`, `SDIFF` and their kin across tags no longer time out with tens of thousands of members and a much larger set.
- Expired fields no longer count toward a hash's limits.

## The sixth release, `3913ea9`

### To upgrade

From `54dfc73`, `805eb72` or `19472a2`, upgrade node by node under load. The cluster then moves to format 5. Read the tables of the releases in between too.

| If you | Then |
|---|---|
| Step most clocks back on purpose, by over a second | Run `spotkv trust-clocks` once they are back at the time that they left. Until then new lifetimes last that much longer |
| Restore or import into a cluster that still has a node of `805eb72` or earlier | Upgrade that node first. With `805eb72`, `--existing keep` or `overwrite` works too |

### Fixed: lost writes and wrong answers

- An old image of the voter that a shard is parking on can no longer elect a second leader.
- A machine that joins through a seed of another cell no longer keeps expired keys alive for its first 2 s.
- A restore or import of over seven days no longer ends by saying that the cluster was flushed.
- `drain` no longer calls a machine empty that holds copies which a recovery never saw.
- A shard with two histories stays halted under a new planner, and no longer serves old values while the other history lacks a leader.
- A second run of a restore or import notices a large hash that was deleted or changed, though its first fields have expired.
- Clocks that go back and are then mended end no lifetime early, and writes' deadlines pass meanwhile.
- One clock that was fast at a cell's start no longer lets a later jump delete live keys, and a cell follows a jump no faster than the manual says.
- After a jump of the clocks has been mended, or with a fast clock on both its gateway and its leader, a write no longer lands after its `UNKNOWN`.
- `INCRBYFLOAT` and `HINCRBYFLOAT` read subnormal numbers and extreme exponents as Valkey does.
- A write that its client gave up, or whose gateway died, no longer overwrites a later one through another gateway, but for [a few cases](gateway.md#through-another-gateway).
- A stopping gateway with a `--hold` of over 13 s no longer answers `UNKNOWN` while a leader can still take the write. Whatever the hold, each attempt must now reach its leader in 12 s.
- A pipeline that meets several stalls is answered before a library sends it again.
- `recover` no longer fences machines that may hold the sound copies of a shard that it leaves down. To rebuild the cell's other shards all the same, pass `--leave-damaged`.
- `recover` no longer deletes a damaged copy that may hold the only record of saved writes. It has the copy mended, or leaves the shard down unless you pass `--discard-damaged`.
- During an upgrade, a restore or import no longer exits with 0 after a flush took keys, or after it shared an empty cluster or a key with another.
- Gateways, Go clients and new nodes refuse seeds in different clusters, and every command refuses one name that stands for two. A silent seed delays a start by up to 3 s.

### Fixed: outages, hangs and crashes

- A script across tags is served while other fields of its hash keep expiring.
- `SINTER` of a hundred sets across tags, or a script that reads dozens of whole collections, no longer times out.
- A script across tags that takes the same steps on each of hundreds of lists or sorted sets is served.
- A node in a crash loop no longer stays its cell's planner, which kept lost machines from being replaced. This takes effect at format 5.
- Prompt replacements of a lost zone no longer all miss a small cell, and a cell that is short of pools raises the machines wanted.
- A delayed drain no longer undoes `drain --cancel`, and `wait --machine` no longer succeeds for a node that restarts within `--steady`.
- `locate`, `standbys` and backups work when a cell's planner has a wrong `--advertise`.
- After a pause, a gateway asks the planner before it refuses a request for a shard that was down and may have been rebuilt.
- A script across tags can draw hundreds of members from a large set or hash, at once or in a loop.
- Refusals behind a failed write end on a connection with a deep backlog, and for a client whose command has just the size of its packets.
- `recover` reads a copy through before it rebuilds a shard from it, so a bad block that nothing had read no longer leaves the shard down.
- A backup that cannot reach a planner says so, and not that the planner knows of no replica.
- A shard parks in time after a restart among a minority of its cell, or beside a clock that is behind. It could lose its majority despite a notice.
- A notice from AWS or Azure is heeded in time on a machine whose clock is wrong. A few seconds either way could keep its shards from parking.
- The keys of a transaction that commits just as their shard parks can be read.
- A second graceful reboot, before the witnesses of the first have answered, no longer leaves a parked shard to `recover`. This needs cluster format 5.

## The fifth release, `54dfc73`

### To upgrade

From `805eb72` or `19472a2`, upgrade node by node under load. Their gateways and Go clients keep working, and you can go back until the last node is upgraded.
The cluster then moves to format 4. From `19472a2`, read the fourth release's table too.

| If you | Then |
|---|---|
| Stop a cluster's nodes one after another, or a cell of under nine with `SIGTERM`, reboot them, and lose a machine meanwhile | Shards with voters among the last few that stopped now wait for it, and no longer carry on after 65 s. So do empty shards after a power loss. Bring it back, or run `recover --accept-data-loss`. `SIGUSR1` to all at once avoids that, and `SIGINT` does not |
| Run an interrupted restore or import again, and add `--existing overwrite`, or began it with that below format 4 | Add `--afresh` too. If the first run had `overwrite`, the second needs `--existing` as well |
| Back up or export | Use this release's `spotkv`. An older one may refuse a shard of format 4 |
| Stop an on-demand machine of the old release for good | Drain it first, or the format rises ten minutes later. One that was lost without notice, up to ten minutes before the upgrade, holds it open until you name it to `spotkv recover` |
| Run `recover` when most of a shard's machines are lost and every survivor has been off or paused since | Add `--nothing-else-runs`, once you are sure that the cluster has not gone on among other machines |
| Let `recover` recreate a shard whose surviving copies all have bad blocks | Add `--discard-damaged` |
| Step most clocks ahead on purpose, or pause every virtual machine at once | Run `spotkv trust-clocks` afterwards. Until then keys expire late. Load the alert rules again |
| Use ioredis | It no longer moves to a `--successor`, so give it an address that outlasts a gateway. Run `WATCH` and `multi({ pipeline: false })` through the manual's function |
| Read arguments in `SLOWLOG` | It shows a command's name and keys, and only the lengths of the rest |

### Fixed: lost writes and wrong answers

- A restore or import fails after a flush that was given up, or that began before it.
- A second run of one refuses another `--existing` than the first had, and with `overwrite` sees keys that were changed during the first.
- `backup`, `restore`, `export` and `import` refuse seeds in different clusters. A silent seed delays them by 3 s.
- `import --from` keeps white space beside a comma in a file's name.
- Two images from a graceful stop, or from before a shard's first write, no longer outvote an absent voter.
- A node that `recover` gave up while it still led shards logs that, and where its writes are.
- A script's `TIME` no longer repeats after leaders change while their clocks are behind the shard's time.
- `DBSIZE` no longer keeps counting an expired key if the leader's time steps back as it is swept.
- `INCRBYFLOAT` and `HINCRBYFLOAT` refuse `1p3` and read hexadecimal, and a script may not call `UNWATCH`, all as in Valkey.
- `recover` refuses survivors that may only have been left behind, and machines that a survivor still hears. A survivor that was paused no longer vouches that nothing is missing.
- `recover` no longer deletes a shard's last copies for a bad block, and stops if its plan gets worse after fencing.
- A history that `recover` never saw keeps its copies, even without a leader or a majority.
- Two `init`s with different seeds found one cluster.
- A damaged replica is mended from several others that are damaged too, is not deleted for want of room, and makes its shard `degraded`.
- Of two restores or imports that start together on an empty cluster, one is refused.
- Two backups to one place cannot both succeed on an S3 server without conditional writes.
- A backup keeps its first copy of a shard with an undecided transaction, which may be the last.
- Clocks that jump ahead together no longer delete live keys.
- Writes behind a failed one are refused on slow links and over TLS too. In a pipeline of 4 KiB or more, a prompt failure is answered 250 ms later.
- A pipeline that meets two stalls, or has a read of an absent shard behind a write, is answered before go-redis would send it again. Such a read is tried for 2.5 s, not 4.
- A write that starts in a stopping gateway, or that `lost two nodes in turn`, can no longer land after its `UNKNOWN`.
- ioredis is no longer sent to a gateway's successor, and the manual has a function that keeps its `WATCH` and `MULTI` safe.

### Fixed: outages, hangs and crashes

- After an `UNKNOWN`, reads of several other tags do not wait for its fence, and reads of its key fail promptly while the shard is down.
- Repeating a `WATCH` that got `NOTAPPLIED` no longer ends in `EXECABORT`.
- Across tags, a transaction may touch many members and then read the collection, or pop many from one of over 12 MiB. One pop no longer fetches a whole sorted set.
- A transaction whose home is away also frees the keys of a shard that was slow to lock them.
- Commands of many short words no longer take a gateway past its memory, and many `CLIENT LIST`s no longer keep new clients waiting.
- A script on several shards is no longer refused for reading undeclared keys of two tags of one shard in turn.
- Frequent elections no longer keep the sweep from the end of a large hash tag.
- Nodes stay ready when over half of their cell has been drained and stopped.
- `SCAN` lists a hash tag whose names do not fit in one reply. Upgrade all gateways first: an old one refuses a cursor within such a tag.
- In databases 1 to 15, a long script or a large command no longer holds up new keys.
- Large writes that contend for keys no longer stop the sweep, and keep the leader's processor busy.
- A node of under 512 MiB runs large commands and long scripts in turn, and so keeps its bound on memory.
- `COPY` leaves a hash's expired fields behind, and `ZADD` reads subnormal scores five times as fast. Both could fail for it.
- The scrub no longer stalls a backup on a busy node.
- A backup or export no longer holds a whole list in memory.
- The log of an emptied slow node no longer grows without end, and `precheck` ends at a signal.
- `drain` works on a machine with a wrong `--advertise` or a hung disk.
- The on-demand machine that is kept for last holds an upgrade open through a reboot, and though an older planner has given it up.
- Replacements that ask different seeds no longer fill the same gap in one cell.
- A shard no longer loses its majority by promoting a machine that has just died.
- A shard elects a leader while any voter reaches a majority, however short that one's log.
- A machine that dies just as congestion ends is found as soon as any other.
- A change of leaders no longer doubles the time for which a dead gateway's keys stay locked.
- False alarms about its disk no longer delay a slow machine's verdict on its network.
- A table that fails the file system's own checks costs one replica, and no longer stops the node.
- A shard's file of over 5 GB can be backed up to S3.
- Ordered pipelines on shared keys no longer crawl for up to 15 s after a stall.
- A parked shard serves reads of a key whose write got `UNKNOWN` just before it parked.
- Go client: an abandoned call across shards no longer keeps its requests in flight for a whole hold.

### Fixed: security

- `SLOWLOG` shows no values.

## The fourth release, `805eb72`

### To upgrade

From `19472a2`, upgrade node by node under load. Its gateways and Go clients keep working, and you can go back until the last node is upgraded.
The cluster then moves to format 3. Data directories and backups of every earlier release open as they are, or through their migrations.

| If you | Then |
|---|---|
| Back up or export | Use this release's `spotkv`. Older ones are refused, since they would tear transactions |
| Have lost an on-demand machine of the old release | It holds the upgrade open until it returns, or you name it to `spotkv recover` |
| Count on a shard carrying on 65 s after a power loss, with one voter gone | It now waits, since two old disks could lose a saved write. Bring the machine back, or run `recover --accept-data-loss`. A graceful stop and a new shard are not affected |
| Run `recover` after restarting all of a shard's survivors | Add `--accept-data-loss`: nothing then vouches for their disks |
| Run a restore or import a second time | It refuses if it cannot tell your deletions and changes from its own gaps. Pass `--existing keep`, or `--existing overwrite --afresh` |
| Rotate a password | Move the applications first. Deleting a password closes its connections |
| Use `--successor` with node-redis, or a client that gives no library's name | It is no longer moved, since it lost its `WATCH`, `MULTI` or database. It reconnects, with an error for the commands under way |
| Use redis-py's `transaction()` | Take the loop in the manual. The library's own applies a transaction twice after a lost connection |
| Only end a connection's input, as `nc -N` does | A write of over 16 KiB, or one that cannot start within 100 ms, gets `NOTAPPLIED`. Keep the connection open |
| Have disks that are nearly full | Add room first. A disk holds about 3% less, and a machine that is down to a third of its reserve takes only removals |
| Set `DISK_MODEL` to part of a word | Give whole words of the model |
| Want polls to go by UDP | Open the nodes' port for UDP from gateways. Otherwise all goes by TCP, as before |

### Fixed: lost writes and wrong answers

- A write of a closed connection, a stalled gateway or an ended Go context no longer overwrites a later one, and no leader takes a write after its `UNKNOWN`. A write with 16 KiB of backlog starts about 1 ms and two round trips later.
- Writes behind a failed one on its tag get `NOTAPPLIED`, at any length of pipeline.
- Scripts that run together no longer get the same `math.random` numbers. `SPOP` and its kin draw independently.
- `recover` and the other commands ask every seed. A shard that was rebuilt from a stale disk never replaces its live self: it halts, and the status says so. `recover` no longer says falsely that no write is missing. One that fences no majority may take 10 s longer.
- Fenced machines are refused by every cell and gateway. With several cells, a node that reaches no other one serves 10 s after its start, not 1 s.
- A manifest that has lost its end is noticed. A node whose files are deleted exits. An empty node whose log was damaged keeps its later writes. New parents of `--dir` are synced.
- Failed reads at a start cost no data, and a bad sector in the log costs only catching up. A node whose disk cannot be read exits, where it used to join afresh.
- A damaged replica is mended in place, so a shard heals even with a different bad block in every copy.
- `init` returns once the shards are stored, also when it is repeated, and commands with the same seeds found one cluster.
- Restores side by side no longer mix a key, or hide a flush or an interrupted run from each other. An import finds every key that is in two files.
- `backup --resume` continues only the last run, and checks the files that it keeps. No export or backup replaces another. `--match` and `--key` keep bytes that are not UTF-8.
- In an outage the status counts the last copies, and it advises `recover` neither for a missing planner nor for bad disks.
- `spotkv-disk` formats no disk of another model.

### Fixed: outages, hangs and crashes

- A busy or overloaded shard hands over, moves and parks within its notice. A write that would wait over a second behind others waits at the gateway, and a shard that is about to park refuses large writes some seconds early.
  While a machine of the cell is doomed, writes of 32 KiB or more that fill a link get about an eighth of its rate.
- A node opens a state with any number of remembered replies, also one that the last release wrote and could not read.
- Overwrites and bulk loads no longer fill a disk for good. A full machine takes overwrites of the same size, and a brief shortage no longer ends a node.
- Shutting every machine down with `SIGTERM` leaves no shard in need of `recover`.
- A slow metadata service hides no notice, and a notice outlasts its errors. `--s3-machine-role` waits for it too.
- Backups work with S3 servers that prefer HTTP/2, and give up neither on busy shards nor at one S3 error.
- A write over many busy keys, or over a hash whose fields keep expiring, now ends. One large write on thin links no longer stops its shard.
- Intersections, scans, wide reads and slow writes keep a process within its memory. Requests that hold over 2 MiB run one at a time on a node. A malformed `RESTORE` or extreme scores freeze no node.
- Cold reads and the sweep no longer make a sound machine `ailing`, and brief troubles a minute apart no longer empty one.
- An old node that starts after an upgrade changes nothing, and `standbys on` and `off` outlive a machine that missed them.
- One silent name server stops no join, repair or command.
- A leader calls up no standby that it cannot reach, and a copy takes no source whose link is full. A replacement joins the cell that lacks its pool, and a fenced machine rejoins though its seed is gone.
- `recover` fences all of a lost cell, and is not blocked by a bad disk that holds none of its shards.
- A gateway stops within 14 s, and answers a pipeline or an `EVALSHA` within one hold. A pipeline that is too long to hold is cut after 5 s. In the Go client, reads end with their context.
- A row that a request writes again counts once toward the 24 MiB. `SCAN` of an empty database asks about 256 shards a call.

### Fixed: security

- Deleting a secret closes its copies, backups and exports too. A secret that only one side refuses is named in the log.
- Connections without a password give way to those with one. A wrong password waits 0.1 s. A reload takes a short password that is in use beside a new one.

### A gateway is one Redis

These begin by themselves once every node is upgraded. [Until then](gateway.md#during-an-upgrade) a gateway behaves as before.

- `MULTI`, `WATCH`, scripts, `MSET`, `MGET`, `DEL`, `RENAME` and every other command take keys of any hash tags, and are atomic.
- A connection's commands take effect in the order sent. That makes pipelines across tags slower. To keep their speed, name the client `unordered`, or start the gateway with `--unordered`.
  `spotkv bench` and `bench/compare` have `--unordered` too.
- Under overload a transaction across tags waits at the gateway, and gets `NOTAPPLIED` after half its hold, before it takes a lock. The rows that it fetches count against the gateway's memory.
- A backup or export has each such transaction whole or not at all. After a restart of the whole cluster, or a day, `--resume` may have to start from the beginning.
- A client that closes without reading its replies loses more of its last pipeline than before, since fewer commands are in flight at once. Read the replies first.
- `--split-mset` is still accepted, and has no effect after the upgrade.

### Gateways

- A busy cell no longer collapses at a silent loss or an [overload](overload.md). A lone command that its cell cannot answer in time gets `NOTAPPLIED` within a second, where it used to wait out its hold.
- While a gateway is short of memory, it disconnects the slow or idle clients that hold most of it.
- On a cluster of over 16,384 shards, `DBSIZE` may be a minute old, and `INFO keyspace` is refused, since it could read every key. Have monitors use `DBSIZE` there.
- `WATCH` takes two round trips for 512 keys, where it took two for each key.

### Failures

- A machine is taken for dead [only while others answer promptly](failure-detection.md), so a congested network or a starved node brings no elections. A node that is cut off from its whole cell notices after 1.2 s.
- After a loss, elections that no request waits for are spread over about 1.6 s, and promotions follow them. Idle shards may show as `unavailable` for that long.
- Where machines pause, a lone death takes up to 400 ms to notice. In a busy cell a machine is called slow only after 5 s.
- A leader hands over before it is replaced, and a late leadership transfer no longer stalls its shard.
- Nodes drop a request whose gateway has given it up.

### Standbys and repair

- Standbys are rebuilt [as fast as requests allow](snapshots.md#the-scheduler), up to 128 MiB/s a node, where the rate was fixed at 16. Compaction no longer slows them, so a busy shard gets its standby back.
- A promotion no longer puts a third voter in a zone or a family where a copy can avoid that in time. Standbys are [spread](placement.md#spread) by family too, so an upgraded cluster may move some, once.
- In a slow drought standbys are rebuilt: later losses no longer renew a shard's wait. `spotkv status` says what missing standbys wait for, and its JSON gains `standby_waits`.
- A disk that hangs for under 5 s costs no copy: its voters change places with their standbys.
- Promotions slow down while the cell has queues: to 6 s at most, or to 14 s after a notice. A cell moves five leaders a second at most for balance, and a machine that flaps earns its leaders back ever more slowly.
- A voter with a bad block changes places with the standby before it is deleted.
- The log that is kept for a new standby no longer fills the voters' disks.
- A broken link between a node and its planner no longer stops the repair of that node's shards, or has the status call them unavailable.
- A standby that is called up half built keeps what it has received.
- Voters that fell behind catch up in the 10 s that they are meant to, also beside heavy writes.

### Connections and routes

- Polls of reads go by UDP to a node's own port where they can, which saves about two packets an operation.
- A gateway connects to every node before it takes clients or is ready, and to new nodes as they join. The Go client and commands still dial only what they use.
- Gateways learn [routes](routes.md) from the nodes' replies, so a wave no longer floods the planner with queries.
- Dead machines are dialled ever less often, and congestion no longer opens second connections.

### Nodes

- A node takes less CPU for a request, and syncs its log less often.
- Checkpoints and compactions hold up requests less, most of all on one processor, and a cell's nodes no longer checkpoint together.
- A write to the log no longer now and then stops the whole node until the disk has synced.

### Collections

- `ZREMRANGEBYSCORE`, its kin and `LTRIM` remove a range of any size at a small cost, once every machine is upgraded and the cluster is at format 3. The sweep frees the space afterwards.
- `HSCAN` ends a page after 1,000 expired fields, so a page may be empty. `HGETALL`, `HRANDFIELD` and the like no longer pass the expired fields of a hash whose fields all expire.

### Time and twins

- A cell that has lost half of its machines or more keeps its time across a restart, and forgets the dead, once every shard serves.
- A node that restarts just after its cell has grown counts the new machines' clocks.
- A node gives way to a twin only if the twin answers, and so does a majority of admitted voters in each shard that it votes in.
- `spotkv recover` refuses while two processes run as one survivor, and says which to stop. It could rebuild a shard from the one with the shorter log.

### Logs and tools

- Nodes and gateways count what they send by kind, their dials, and the machines that they take for dead.
- `sim seconds` shows a run second by second, and a report counts refusals for overload apart from errors. Scenarios gain the events `rate` and `restart`,
  `whole_box` and `gateway_cores`, and `sim run --servers` runs another build's nodes and gateways. The default for `connections` follows the rate.
- Nothing waits for the reader of a log, or dies with it. Lines that find no room are dropped, and counted in `spotkv_log_lines_dropped_total`.
- A cell's planner logs each notice, loss, drain, arrival and restart, and the states of its shards.
- A password of any form can stand beside another: only length counts. A file of markup whose lines are all long is no longer refused.
- `import` refuses a replica's append-only base, and the files of only some shards of a cluster unless given `--partial`. It calls files "undamaged" where it said "whole".
- Backups to S3 directory buckets work again.
- `wait --machine`, `drain` and `recover` take a machine's host. `bench` and `traffic` have `--tls`, `--tls-ca` and `--tls-server-name`.
- A trace's words may be in any case, and an unknown one is refused.
- In scripts, a zero such as that of `-0 / f(0)` has the sign that it has in Valkey.

## The third release, `19472a2`

### To upgrade

From `16adb7a`, upgrade node by node under load. Its gateways and Go clients keep working, and you can go back until the last node is upgraded.
The cluster then moves to format 2 and its data directories to format 3, which `16adb7a` refuses and leaves untouched. From `278a605`, stop the fleet once,
and read the second release's table too. Backups stay at version 2.

| If you | Then |
|---|---|
| Have a password of under 12 characters off loopback, or in a file of several | Rotate to a longer one on the old release first. A process with a shorter one refuses to start |
| Keep a password or secret in JSON, YAML, `name=value` or the like | Put it alone on its line. Such files are refused, since each of their lines let anyone in |
| Send `MSET` across hash tags | It gets `CROSSSLOT`, since others could see half of it. Give the keys one `{tag}`, send `SET`s, or start gateways with `--split-mset` |
| Have disks over about 60% full | Nothing breaks, but standbys take a fifth more and are built only up to 75%. Add machines, or run `spotkv standbys off` once the upgrade has ended |
| Compare, hash or remove by the text of a map that a script has just encoded | Compare decoded values, or keep the stored text. `pairs`, `cjson` and `cmsgpack` now give keys in order of insertion, not Valkey's |
| Copy, store or remove over about 100,000 members in one command | Do it in pieces. One request may write 150,000 rows and use 64 MiB |
| Send writes and close the connection without reading the replies | Read them first. Writes whose caller has gone are given up |
| Import a cluster's files with `--existing keep` | Give them all to one `spotkv import`, without that flag |
| Read key names from the status page or `/status.json` | They are masked after their first word. Use `spotkv status`, or `HOTSPOTS` at a gateway |
| Parse the text of `status` | Allow for its line on standbys, and the column `STANDBYS` |
| Use the alert rules or the dashboard | Load them again |
| Query `spotkv_node_snapshot_wait_seconds_total` | It no longer has the resources `disk` and `cpu` |

### Standbys

- Each shard keeps a [standby](placement.md#standbys): a sixth copy in a sixth pool that counts for nothing until a voter is lost. A wave then has five voters again in seconds and moves no byte against its deadline.
  They are on wherever pools and disks allow. `spotkv standbys off|on` and `init --no-standbys` change that.
- A voter that is silent for 1.5 s changes places with the standby. A machine's `replicas` and `bytes` in the status include its standbys.
- `spotkv status` has a second line on standbys and a `STANDBYS` column after `REPLICAS`. The JSON gains `shards.standbys`, `standbys_on`, `standbys_wanted` and `standbys_note`, and each machine's `standbys` and `received`.
- Machines wanted counts six copies of each shard, so expect up to a fifth more. `spotkv wait --standbys` waits for them too.
- New metrics: `spotkv_cluster_standbys`, `_standbys_wanted` and `_standbys_on`, `spotkv_node_standbys` and `spotkv_node_snapshot_received_bytes_total`. New alert: `SpotkvStandbysMissing`.
- The simulator gains `sim up --no-standbys` and the field `no_standbys`. A scenario's `data` still describes a node's voters. The demo shows standbys, and prints no bill.

### Requests

- A write that was given up, by `UNKNOWN`, a closed connection or an ended context, never lands after that gateway's or Go client's later write or read of the key. This needs new gateways and a rebuilt Go client.
  In a shard that takes no writes, such a key cannot be read through that gateway until it does.
- A gateway holds a write for 2.5 s, not 4, so that it answers before go-redis sends it again. Reads keep 4 s, and `--hold` still sets both.
- Overload no longer fails reads. While polls are many and slow, reads go to the leaders, and their values may cross zones. Second tries share one budget.
- A busy gateway with over two cores spreads the writing of its frames over them. One that reaches only a voter which is cut off from the leader, and gets its entries by relay, is now served.
- A minority of fast clocks no longer expires keys early. Without a majority of its cell, a node's time runs on by the monotonic clock.
- Expired keys and fields, and deleted or replaced collections, no longer pile up. Writes that outrun the sweep are slowed, and a large one waits without being sent again. What earlier releases left is collected too.
- A full machine takes `LTRIM` and every other removal, and stops being full after them. `LTRIM` and `ZREMRANGEBY*` that leave few members are quick at any size.
- `SPOP`, `SRANDMEMBER`, `HRANDFIELD`, `ZRANDMEMBER` and `RANDOMKEY` stay fair and quick after most members were deleted. `RANDOMKEY` costs more.
- A collection's 128 MiB counts only its members, so lists and sorted sets hold a little more.

### Scripts

- Lua's tables, `table.sort`, patterns and compiler are written afresh from Lua 5.1's manual, because they followed the reference implementation's source. Orders that the manual leaves open are spotkv's own.
  `#{1, nil, 3, nil}` is 3 and was 1. `table.sort` is stable, and never raises "invalid order function". A pattern of over 1 MB is refused. During an upgrade the order is that of the node that runs the script.
- `TIME` rises, all but always, with each script on a shard, so limiters that name members after it hold.
- `SCRIPT EXISTS` agrees with `EVALSHA`. A wrong count of arguments has Valkey's words, and an unknown command is named. `cjson.encode` no longer drops a key of 2^31 or more.

### Import, export and backup

- `import` takes several files, and refuses two that share a key, the base file of an AOF, and a snapshot taken during a slot import. It names keys that look like GEO indexes, HyperLogLogs or bitmaps, whose commands spotkv lacks.
- `FLUSHALL` and `FLUSHDB` forget an unfinished import or restore, and fail a running one.
- Whatever a cluster held can be restored. A restore or import goes on past a key that is refused, lists it, and exits with 1.
- In an outage `backup` saves the shards that still serve and exits with 1. `backup --resume` completes that, and `restore --partial` uses it as it is.
- S3 buckets with Object Lock work, stalled transfers are repeated, and more answers are retried. `export --for redis` caps a field's expiry at what Redis takes.

### Storage and failures

- Tables share key prefixes, so small members take about a third of the disk and of a move. Existing tables change when a merge rewrites them.
- The migration from the first release makes a dry run first, and declines if the disk is too small. `spotkv precheck` runs that alone.
- A bad block costs one replica, not the node. A scrub reads all tables at up to 1 MiB/s.
- A node that is out of inodes or file descriptors, or whose file system has turned read-only, is `ailing` and waits. It warns first.
- Repairs no longer wait behind compaction, and a voter that lags slows its shard's writers until it has caught up. So a node under flat-out writes is evacuated by its deadline.
- Two machines started from one disk image settle while their shards have a majority, and neither can silence a voter that its shard needs. After a power loss, such a twin no longer makes its shard wait 65 s more.
- A slow machine loses its leaders within about 2 s, though not in its first 3 s, also just after a trouble that its neighbours shared, or after a twin of it ran. None is marked slow when all lose packets alike.
- A fifth copy waits two minutes only for a machine whose whole zone went silent. A doomed node hands over all its leaders in the first half of its notice, however many it has.
- A node refuses to start on an identity or replica state with a field from a later release.
- With `--cloud gcp`, a maintenance event is a hint.

### Status and monitoring

- In an outage the status counts the voters that survive. It warns when all spot machines are in one zone. Expiring certificates and failed TLS handshakes are logged.
- New metrics after `spotkv_node_`: `scrubbed_bytes_total`, `scrub_passes_total`, `damaged_replicas_total` and `resource_low`. `spotkv_gateway_quorum_reads_total` gains `path="skipped"`.
- New alerts: `SpotkvDiskDamaging` and `SpotkvResourceLow`.

## The second release (`16adb7a`)

### To upgrade

**Take a backup with the old release. Then stop every node and gateway, upgrade them, and start them on the same disks** (the steps).
Rebuild programs that link the Go client. The cluster protocol, the data directory and backups are each at version 2. The first release can neither talk to this one nor open
what it has written. Its own data directories are migrated at the first start, and its backups are still read. Later releases upgrade node by node.

| If you | Then |
|---|---|
| Select a database other than 0, and ignored the failure | `SELECT 1` now succeeds, and your keys are in database 0. Select that, or `MOVE` them |
| Set a gateway's `--memory-mb` | It now covers the whole process, and a quarter is for requests and replies: multiply it by four to keep their room. It allows about 10 clients for each MiB, or 5 with TLS, so 10,000 over TLS need 2,100 |
| Compare JSON as text in a script | Decode both sides first. `cjson.encode` writes keys in Valkey's order, not sorted, and `/` as `\/`. `pairs` also goes in Valkey's order |
| Use `goto`, over 60 upvalues, or `cjson.encode` of a very sparse array | Scripts now refuse those, as Valkey's do. For the last, call `cjson.encode_sparse_array(true)` first |
| Have saved a `SCAN` cursor | Start the scan again. Cursors now have at most 14 digits, and older ones are refused |
| Watch `spotkv_cluster_directory_writable` or the alert `SpotkvDirectoryDown` | Use `spotkv_cluster_cells_silent`. The directory shard is gone, and its replicas are deleted at the first start |
| Use the alert rules | Load the new ones, and scrape every 15 s |
| Stop processes with `SIGHUP` | Use `SIGTERM`. `SIGHUP` now reloads passwords and certificates |
| Run nodes in containers | Keep `/dev/shm` across restarts, so that a node counts at once after a crash |
| Parse the text of `status` | It has the columns `FREE MB` after `MB` and `RELEASE` before `STATE`, advice at the start, and three more tables at the end |

### Commands

- New: sets, sorted sets, lists, expiry of hash fields, databases 0 to 15, `COPY`, `MOVE`, `DUMP`, `RESTORE`, `RANDOMKEY`, `OBJECT`, `MEMORY USAGE`, `WAIT`, `WAITAOF`, `SLOWLOG` and `INFO keyspace`.
  The Go client has methods for the new types, `Database` and the option `Zone`.
- Scripts store and reply what Valkey's do. They gain `bit`, `struct`, `cmsgpack`, `coroutine`, `loadstring`, `redis.setresp`, typed replies and `#!lua` flags.
- A script's limit is 20,000,000 finer steps, with none by the clock, and patterns are no longer refused in advance.
- A hash may have 2,000,000 fields and 128 MiB, and a request may touch 1,000,000 rows. `HGETALL` of a hash larger than a reply gets an error.
- `FLUSHDB` clears only the selected database. After a failed `SELECT`, commands on keys are refused until one succeeds.
- A `WATCH` that is refused for any reason makes the next `EXEC` fail, and a refused `EXEC` ends its transaction.
- `DBSIZE` leaves out expired keys, and takes longer where there are some.
- Keys no longer expire late under overload, or early after a leader's suspend. A node with few expired keys frees their space a quarter as often, four times as many at once.

### Requests

- Reads no longer need the leader, and stay linearizable: a gateway polls three voters, and takes the value from its own zone (`--zone`, `--cloud`). So up to three replicas cache a key.
- A write crosses into each zone once. It is still on three machines when acknowledged, but may reach the other two up to 250 ms later. Text is compressed between zones.
- Large requests and replies work on slow links; under 100 Mbit/s, give `--link-mbit`, which paces them. A gateway that cannot reach a leader or a planner goes round by other nodes.
- A request under which two nodes fail in turn gets an error, and is not given to a third.
- A node or gateway keeps within about 1.25 times `--memory-mb`, from 256 up. Large writes are refused before small ones.
- A machine at `--capacity-mb` or near the end of its disk is [`full`](storage.md#a-full-machine). Its shards refuse writes that add data, with `NOTAPPLIED`, and serve all else.

### Failures and repairs

- A data directory that is started twice no longer loses writes. One of the two processes sets its data aside and joins as a new node.
- A graceful restart or a crash of the process no longer needs `recover`, even for a parked shard.
- If too many voters of a shard have lost power for the rest to be a majority, it waits 65 s for any that is absent, not 500 ms. With all back it does not wait.
- Repairs no longer hurry, unless a shard is down to three copies. They end by two thirds of a notice, and take about 10 s without one, as after `drain`. Routine moves and backups take at most 16 MiB/s of a node.
- A repair that needs over 16 MiB/s of each destination takes its data from the doomed machines where it can, which may cross zones.
- A move ends however large and busy the shard, whose writes are slowed if the new replica cannot gain on them. The data directory gains `spool/`.
- A machine that is much slower than its neighbours is [`slow`](slow-machines.md), and loses its leaders. After a minute it is `long slow`: it is emptied, and its `/readyz` fails.
- While a zone is silent, a fifth copy that would crowd another zone waits for up to two minutes.
- Stopping spot nodes one at a time no longer moves replicas to on-demand machines.
- Announced retirements, reboots and freezes are hints, on which a node sheds its leaders. On Azure it waits for the first answer about events, which can take two minutes.

### Operator's commands and settings

- New: `spotkv import` and `export` for RDB files, `backup --resume`, `restore --match`, `node --gcp-notice`, `gateway --slowlog-over`, and `--fixed-processors` on both.
- `backup` and `restore` wait for S3 as long as `--patience`, even if it cannot be reached at all, and say why on standard error. A backup's place gains `progress.json`.
- `recover` can be repeated, keeps the copies that it did not choose, and recreates the shards of a cell that lost every machine once new nodes have joined it.
- `drain` takes several machines. It and `recover` take the decimal ids of the JSON.
- `init` asks all its seeds, founds nothing if one is in a cluster, and must reach that seed at its advertised address. It warns on standard error of too few shards.
- A seed's DNS name stands for up to eight of its addresses at once. White space in a list of seeds is ignored. A node refuses a seed without a numeric port.
- White space around a flag's or variable's value is dropped, a value still in its quotes is refused, and a number with leading zeros is decimal, not octal.
- A password file may hold four passwords, and each also works without the white space at its ends. One of only white space is refused.
- The package keeps `needrestart` away from its units. It has `spotkv-disk`, which formats and mounts a local disk at each boot if you enable it.

### Status and monitoring

- The status lists the hottest shards and keys and the largest keys, so whoever has the HTTP password now sees some keys' names.
- It says when a shard waits for an operator, and names the command, or that it only waits out an absent voter. It no longer shows serving shards as unavailable under a new planner or in a slow cell, and may then take 600 ms longer.
- A shard with three voters in one zone is `degraded`, not `healthy`, while the fleet could spread it better. Machines wanted counts all of a free disk, not half.
- The JSON gains `stuck`, `advice`, `hottest_shards`, `hottest_keys` and `largest_keys`; a machine's `full`, `disk_free`, `slow`, `long_slow`, `release` and `formats`; a trouble's `command`; and ids as strings
  (`id_str`, `planner_str`, `nodes_str`). `directory` is `healthy` if every cell answered, and otherwise `degraded`.
- A gateway's `/readyz` fails while no node answers it. A process that is cut off, or whose seed is in another cluster, logs why.
- New metrics: `spotkv_cluster_machines_slow` and `spotkv_connections_closed_total`. After `spotkv_gateway_`: `command_calls_total`, `error_replies_total` and `quorum_reads_total`.
  After `spotkv_node_`: `full`, `slow`, `format`, `round_trip_lag_seconds`, `disk_lag_seconds`, `garbage_bytes`, `compacted_bytes_total`, `log_writes_total`, `log_blocking_writes_total` and `snapshot_wait_seconds_total`.
- New alerts: `SpotkvMachineFull`, `SpotkvMachineSlow` and `SpotkvDiskLow`. `SpotkvClusterUnreachable` fires for each cluster, `SpotkvFewPools` fires with no spot pool and not on a steady five, and one badly connected reporter no longer pages.

### The simulator

- `sim` gains `slow` and `power-off`, `sim up`, `sim run` and `traffic` more flags, and scenarios more events and limits. Resuming a `sim up` is now a reboot to its nodes.
- A report's calm is at most as long as the rest of the run, and `p99_over_calm` counts from the first event.
- The printed summary has a column from the first event on, tells separate repairs apart (`repairs_s` in the JSON), and says what its monthly price is for.

## The first release (`278a605`)

The node, planner, gateway, Go client, operator's commands, backup and restore, and the simulated provider, with strings and hashes in one database.
Every stored and wire format is at version 1.
