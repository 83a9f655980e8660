# Journal

Each file records one design decision: the problem, every option with its numbers, what failed, and why one was chosen. Language models wrote them.
They say how things stood at the time. The [manual](../README.md#manual) says how they stand now.

- [`bugs/`](bugs/README.md) has a file for each bug.
- [`release-0.7/`](release-0.7) has that release's rules in full, with their constants, reasons and figures.
- [`changed-tests/`](changed-tests) says why each fault test that was replaced since is as strict as before.

## Replication and restarts

- [Only the leader evaluates, and applied rows wait in memory](evaluate-once.md)
- [One node has one voice](one-voice.md)
- [A restarted replica keeps its id](restarts-and-old-disks.md)
- [A restart keeps the replicas](restarting-a-node.md)
- [Losses after a recovery](recovering-twice.md)
- [Fewer crossings and packets for a write](fan-out.md)
- [The shape of a read](quorum-reads.md)
- [A log that nothing waits for](log-queue.md)
- [The log under a copy](log-under-a-copy.md)
- [Writes that were given up](given-up-writes.md)
- [Going round a cut](forwarding.md)
- [A copy of a disk never elects](copies-never-elect.md)
- [Clones and their originals' last write: a fix that was taken back](clones-and-the-last-write.md)
- [Recovering from a damaged copy](recovering-from-a-damaged-copy.md)
- [A disk at a new address may be a clone](a-new-address-may-be-a-clone.md)
- [Two losses that stay open](two-losses-that-stay-open.md)
- [Why a cluster with all its writes can still wait](why-a-stop-can-wait.md)

## Waves and placement

- [A standby for each shard](standby.md)
- [Triage against first come, first served](triage.md)
- [One step for each shard, and one queue](one-queue.md)
- [One scheduler, and a pace from the deadline](one-scheduler.md)
- [Pacing a wave's promotions](promotions.md)
- [The start of a wave](start-of-a-wave.md)
- [Sparing the survivors in a wave](sparing-survivors.md)
- [Few or many replica sets](replica-sets.md)
- [When a repair may crowd a zone](zones.md)
- [Pacing copies](pacing.md)
- [Copies yield to the disk and the processors](yielding.md)
- [A rebuild as fast as requests allow](spare-rate.md)
- [Repairs that fall behind, and mending that waits](making-up-time.md)
- [Compactions and drops in a wave](disk-work-in-a-wave.md)
- [A broken link to the planner](planner-link.md)
- [Strict order, and fewer rules](strict-order.md)
- [Horizons: destinations are ranked, and not barred](horizons.md)
- [Spare copies give up their room](spare-copies.md)
- [The last copies of a shard](last-copies.md)
- [Parking in time](parking-in-time.md)
- [Teams](teams.md)
- [Anchors](anchors.md)
- [Standbys without the planner, and leaders that even out](stand-ins.md)
- [Why the full fleet healed late](a-starved-planner.md)
- [Healing dense nodes](dense-nodes.md)
- [Resuming a fetch](resuming-a-fetch.md)

## Failure and overload

- [Telling death from congestion](failure-detection.md)
- [Timeouts that stretch](false-alarms.md)
- [Routing, and noticing a silent death](routing-and-silent-death.md)
- [Recovery in order](recovery-order.md)
- [Slow machines](slow-machines.md)
- [Admission, and one budget for lateness](admission.md)
- [Reads under overload](reads-under-overload.md)
- [Seeing a collapse](seeing-a-collapse.md)
- [Keeping a node within its memory](memory.md)
- [A read that is alone on its connection waits](lone-reads-wait.md)
- [Starved is not dead](starved-machines.md)
- [Takeover: a waiting call replaces its leader](takeover.md)
- [When to try again, and whom to send an entry](second-tries.md)
- [Overload: where the queue was, and prompt refusals](overload.md)
- [Retry storms](retry-storms.md)
- [Passing over machines that lag, and what else the slowest writes wait for](passing-over.md)
- [How many nodes one request may cost](holders.md)
- [Background work after a loss, on late hosts](background-work.md)
- [One admission control](one-admission-control.md)

## Time

- [The agreed time](agreed-time.md)
- [TIME rises with each script](script-time.md)
- [Running time](running-time.md)
- [One TIME for a script on several shards](time-across-shards.md)

## Commands and transactions

- [A gateway as one Redis](one-redis.md)
- [Transactions across shards](transactions.md)
- [Pipelines in the gateway](pipelining.md)
- [One collection for hashes, sets, sorted sets and lists](collections.md)
- [How keys are laid out in rows](row-layout.md)
- [Random members and keys](random-picks.md)
- [Bounding one large command](large-commands.md)
- [Removing a large range](large-ranges.md)
- [Scripts and disk reads leave the event loop](evaluating-off-the-loop.md)
- [A Lua interpreter for metered scripts](scripts.md)
- [Small leads on commands and scripts](small-leads.md)
- [Request tokens](request-tokens.md)
- [Trains: order and transactions in one saved round](trains.md)
- [Scripts across tags run beside their data](beside-the-data.md)
- [Shorter turns for trains](trains-turns.md)
- [A dead gateway's keys wait for any shard of its train that is away](a-dead-gateway-and-an-away-shard.md)
- [Waiting through an outage is a setting](patience-is-a-setting.md)
- [One queue and one executor for a connection](one-executor.md)
- [Short pipelines run in rounds, with no lock](rounds.md)
- [A transaction's hot key goes last](hot-key-goes-last.md)
- [Bitmaps, HyperLogLogs and SORT](bitmaps-counts-and-sort.md)
- [Long pipelines by marks in the log, which were not kept](marks.md)
- [The dip between rounds and trains, and the jam](the-dip.md)
- [What a gateway cannot know](what-a-gateway-cannot-know.md)

## Storage

- [The log, and rows without a memtable](log.md)
- [Tables for each shard, in place of one database](file-layout.md)
- [Tables that share key prefixes](shared-prefixes.md)
- [Bounded live data, bounded stored bytes](sweep.md)
- [Slowing writes before storage stalls](slowing-writes.md)
- [Refusing writes before a disk is full](full-disks.md)
- [What a bad block may cost](bad-blocks.md)
- [The sweep goes before writers once its debt refuses writes](sweep-before-writers.md)
- [Compressing tables](compression.md)
- [Filters apart from indexes](cold-reads.md)
- [The space of sustained overwrites, and the cost of a restore](space-of-overwrites.md)

## Network and large fleets

- [Messages that can grow, in fewer bytes](wire-records.md)
- [Large messages on slow links](large-messages.md)
- [Bare acknowledgements, and what a lost packet costs](bare-acknowledgements.md)
- [Routes from replies, and fewer dials](routes-and-dials.md)
- [How cells find each other](finding-cells.md)
- [Founding a large fleet through one seed](founding.md)
- [What filled the network of a large fleet](large-cells.md)
- [A thousand gateways, and a status that is right](many-gateways.md)
- [Packets no larger than every path carries](packet-size.md)
- [A map of shards](map-of-shards.md)
- [The full fleet at its full rate](full-fleet.md)

## Speed

- [Where the CPU goes](throughput.md)
- [A node's share of a request](node-path.md)
- [From the socket to the step](socket-to-step.md)
- [One processor until more are needed](waking-threads.md)
- [When one processor is too few](when-one-processor-is-too-few.md)
- [A busy gateway, and a calm write](busy-gateway.md)
- [Why 24 boxes are not four times 6](scaling-out.md)
- [Ticks, carried polls, and the roofline of an operation](ticks.md)
- [A lean write](lean-writes.md)
- [Teams in replication](teams-in-replication.md)
- [Teams, ticks and carried polls in a full cell](teams-in-a-full-cell.md)
- [The gateway's crew, and what bounds the peak](crew.md)
- [Takeover and ordered pipelines, designed together](takeover-and-order.md)
- [Measuring what users send](what-users-send.md)
- [Uneven hosts, as a setting](uneven-hosts.md)
- [Where the time goes, in the full fleet and in one cell](where-the-time-goes.md)
- [Work for each replica](many-replicas.md)
- [One cell, with the builds in turn](a-cell-in-turn.md)
- [One cell, after the bugs at the limits](a-cell-after-the-limits.md)
- [Takeovers on starved hosts](takeovers-when-starved.md)
- [The last runs of a cell and of the fleet](the-last-runs.md)
- [The cost of an operation](cost-at-the-peak.md)

## Operating

- [Backing up keys, from replicas' copies](backup.md)
- [A backup with no half of a transaction](backup-cuts.md)
- [Importing and exporting RDB files](importing.md)
- [When an import may skip what it has done](resuming-an-import.md)
- [Leads on storage, backups and upgrades that led to no fix](storage-and-backup-leads.md)
- [The cluster's metrics have a path of their own](cluster-metrics.md)
- [Naming hot and large keys](hot-and-large-keys.md)
- [What a password file may hold](password-files.md)
- [A node is ready once a machine can be spared](readiness.md)
- [Which losses are terms](terms.md)
- [A manual for its readers](manual.md)
- [Backups that grow with the fleet](fleet-backups.md)
- [Following a live Redis](following.md)
- [Users, and rights that hold inside scripts](users.md)
- [A lesser secret for gateways](gateways-secret.md)
- [The chart, the image and the Terraform module](kubernetes.md)
- [One process for a laptop](one-process.md)
- [What requests wait behind in a backup](requests-beside-backups.md)
- [Only release 0.9 runs beside this one](format-7-is-the-floor.md)
- [No edit of the module or the chart erases machines](safe-edits.md)
- [Scheduled backups, and alerts for what has vanished](scheduled-backups.md)
- [The S3 client against what Amazon and Google do](real-buckets.md)
- [The feed's formats](feed-formats.md)
- [Capturing changes in the shard](feed-capture.md)
- [Shipping changes](feed-shipping.md)
- [Restoring to a time](restore-until.md)
- [The autoscaler](autoscaler.md)
- [Gateways as one server](gateways-as-one.md)
- [Estimating the bill](estimating-the-bill.md)
- [What the feed costs, and when the shipper asks](feed-cost.md)
- [A second region](second-region.md)
- [A short cut-over from Redis](short-cut-over.md)
- [Undoing in place, and moving out live](undo-and-moving-out.md)
- [Retiring a machine before it is ended](retiring-machines.md)
- [The feed's clock](the-feeds-clock.md)
- [Positions in the feed, and their histories](positions-and-histories.md)
- [Calling a cut-over off](calling-off.md)

## Testing

- [A seed reproduces the failure](simulation.md)
- [Stories beside seeds](stories.md)
- [One model of a key, and one load generator](one-model.md)
- [Checking the history of a hot key](checking-hot-keys.md)
- [Checking histories across keys](checking-transactions.md)
- [Sending requests on time](open-loop-timing.md)
- [The simulated provider's network](provider-network.md)
- [Making one machine slow from outside it](slow-machines-in-the-provider.md)
- [Changed tests: a second reading](changed-tests.md)
- [CI in ten minutes](ci.md)
- [Tests that fail by chance](chance-failures.md)
- [The last check of the promises after 0.9](final-check-after-0.9.md)
- [A bound says which losses were needless](needless-losses.md)
- [Planted bugs share one build](planting-in-one-build.md)
- [An attempt to lose data in waves](waves-review.md)
- [A review of running time, tokens and waiting reads](review-of-promises.md)
- [An attempt to break trains and scripts across tags](trains-review.md)
- [A test of the rewritten reads and writes, and of anchors](paths-review.md)
- [A review of queues and of backups in a series](queues-and-backups-review.md)
- [A review of users, the gateways' secret and following](review-of-rights-and-following.md)
- [A review of splits inside nodes](review-of-splits.md)
- [A test of splits and added cells](growth-review.md)
- [A review of the faster paths](review-of-faster-paths.md)
- [Random streams of the simulation](random-streams.md)
- [The fault checks after the losses of 0.9 were closed](fault-checks-after-the-losses.md)
- [Trying the feed, regions, compression and marks from outside](trying-the-new-parts.md)
- [What the fixes of 0.10's worst bugs cost, and what was run on them](after-the-worst-bugs-of-0.10.md)

## Figures of earlier releases

- [The baseline](baseline.md)
- [Dragonboat as a peer](a-sharded-peer.md)
- [The first release's measurements](first-release-figures.md)
- [The second release's measurements](second-release-figures.md)
- [Trial figures since the first release](trial-figures.md)
- [The third release on separate machines](third-release-figures.md)
- [What the fixes since `19472a2` cost in all](cost-of-the-fixes.md)
- [What the fixes since 0.8 cost in all](cost-since-0.8.md)
- [The fault checks after the last fixes](fault-checks-after-the-last-fixes.md)

## Structure

- [One format on the wire](one-format.md)
- [Splitting the replica](splitting-the-replica.md)
- [A gateway's connection is a state machine](connection-state-machine.md)
- [The router's machines and routes are types of their own](router-parts.md)
- [The parts of a node](node-parts.md)
- [Splitting package command](splitting-command.md)

## Queues

- [Waiting for a key](waiting.md)
- [Pub/sub](pubsub.md)
- [Keyspace events](keyspace-events.md)
- [A stream is one counted tree](streams.md)
- [Cluster clients, places, and the libraries that prove them](cluster-port-and-libraries.md)
- [Messages that overtake a subscription](unconfirmed-subscriptions.md)
- [A stall costs no job](a-stall-costs-no-job.md)
- [An orphan yields to later writes of its job](orphans-yield.md)

## Growth

- [Splitting a shard inside its nodes](splitting-a-shard.md)
- [Following splits](following-splits.md)
- [When a shard splits, and what many small ones cost](when-to-split.md)
- [Adding cells while serving](added-cells.md)
- [Counting a shard once during a handover](counting-a-shard-once.md)
