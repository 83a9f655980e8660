# Bugs

One file for each bug: how it showed, its cause, its fix, its cost and its test. The manual's [known issues](../../docs/known-issues.md) list what users can still meet.

## Open

- [With five spot pools, all anchors stay on one on-demand machine (open)](anchors-stay-on-one-machine.md)
- [A dead machine that the cluster had forgotten blocked its pool (open in part)](autoscaler-and-forgotten-machines.md)
- [Writes behind a failed one were applied (open)](behind-failed-write.md)
- [Both regions took writes, in three corners](both-regions-open-in-corners.md)
- [A bulk load on thin links collapsed (open in part)](bulk-load-collapses.md)
- [Bulk loads of small commands on shared keys wait (open in part)](bulk-loads-wait-for-the-reserve.md)
- [On busy processors p99 is over 50 ms, and the full fleet is not steady (open)](busy-processors.md)
- [Celery's `get()` waited for ever if the channel's leader changed (open in part)](celerys-read-passes-its-subscription.md)
- [`cell-storm` fails now and then (open)](cell-storm-fails-now-and-then.md)
- [Django Channels loses messages when consumers end, as on a distant Valkey (open in part)](channels-loses-messages.md)
- [A clean stop, a reboot and one lost voter need `recover`](clean-stop-then-loss.md)
- [Clones overwrote their originals' last writes](clones-overwrite-the-last-writes.md)
- [A signal just after a start killed the process, or was lost (open)](early-signal.md)
- [A hash's expired fields made reads slow (open)](expired-fields-cost.md)
- [Expiry events waited for deletions, and for other shards (open)](expiry-events-wait.md)
- [A failed `WATCH` aborts the next caller's transaction (open)](failed-watch-in-a-pool.md)
- [An overloaded cell takes a live machine for dead now and then (open)](false-verdicts-in-a-burst.md)
- [The source's fence and its lifting crossed (open)](fence-and-lifting-cross.md)
- [A filled node that has been replaced can keep its files (open in part)](filled-node-keeps-its-files.md)
- [A flag of the source's service lifted the fence at a restart](flag-lifts-the-fence.md)
- [Disks that drop synced data, or a clone with its memory, lose writes unnoticed (open)](forgotten-by-every-disk.md)
- [A fleet with full disks could not be backed up beside transactions (open in part)](full-fleet-has-no-backup.md)
- [After a gap, a lost region cost far more than two seconds](gap-costs-a-region-more.md)
- [Hot transactions through 256 gateways collapsed on slow or busy nodes (open in part)](hot-keys-on-a-starved-machine.md)
- [A starved leader of a hot shard called itself slow in a dip of its traffic (open)](hot-leader-called-slow.md)
- [A large value crosses a thin link twice (open)](large-values-on-thin-links.md)
- [A reboot of the last old node closed an upgrade's way back (open)](last-old-node-away.md)
- [A learner that had its copy was dropped and added again (open)](learner-added-again.md)
- [Under an overload of large writes, not every move ends within the notice (open)](moves-miss-notice.md)
- [A new machine waits up to 18 s for its cell (open)](newcomer-waits-for-its-cell.md)
- [A notice with no `Date` header was heeded late, or days early (open in part)](notice-without-a-date-header.md)
- [A leader of release 0.8 loses the writes of a wave (open in part)](old-leader-loses-writes.md)
- [`DEL` fails while another program keeps filling the disks (open)](others-keep-filling.md)
- [Thousands of shards on one core do not always park in time (open)](parking-late-on-one-core.md)
- [phpredis turns errors into ordinary answers (open)](phpredis-hides-errors.md)
- [Messages of one tag swap between `PUBLISH` and `SPUBLISH`](publish-and-spublish-swap.md)
- [A rescue kept a source that would go before the copy ended](rescue-keeps-a-source-that-goes-first.md)
- [Rescues that each take a third of the notice queue at one machine (open)](rescues-queue-at-one-machine.md)
- [A restore to a time can have a later write without an earlier one](restore-orders-by-leaders-clocks.md)
- [TIME went back between scripts (open)](script-time-goes-back.md)
- [A shard stayed down with one hole in four replicas, and the fifth behind (open in part)](shared-hole-and-a-laggard.md)
- [Three short pauses of a gateway stopped its workers for 74 s](short-pauses-add-up.md)
- [A clean shutdown of every machine left all shards down (open in part)](shutdown-of-all.md)
- [Slow commands in a pipeline were taken for stalls (open)](slow-commands-taken-for-stalls.md)
- [Repairs stall behind a path that drops packets of under 1,280 bytes (open)](small-packets-lost.md)
- [Standbys wait for a replacement that has already come (open)](standbys-await-an-early-replacement.md)
- [With teams, repairs take longer and a wave moved five times its bytes (open in part)](teams-repair-slowly.md)
- [An undo of a large key barred every later undo](undo-makes-its-own-gap.md)
- [In a saturated cell some writes outlast their hold (open)](unknown-under-overload.md)
- [Failing seeds that are not mended (open)](untraced-seeds.md)
- [Images from before an upgrade had the true shards deleted (open in part)](verdict-on-the-true-shard.md)
- [Waiters on several tags get a burst of jobs one by one](waiters-across-tags-go-one-by-one.md)
- [Waiters on several tags swapped their jobs in a stall](waiters-swap-jobs-in-a-stall.md)
- [Pipelines and transactions outlasted the hold, so clients counted twice (open)](writes-outlast-hold.md)

## Terms of the guarantees

- [`cjson.encode` gives another text than Valkey and release `16adb7a` (a term)](cjson-text-changes.md)
- [A closed connection's writes overwrote later ones (a term)](hidden-close.md)
- [A write that was given up overwrote one that another gateway confirmed (a term)](late-write-other-gateway.md)
- [After an orderly reboot, shards wait for machines that hold none of their voters](orderly-reboot-waits-for-others.md)
- [A cell of two machines does not survive an orderly stop and a reboot](parked-pair-reboots.md)
- [One more fault stops a parked shard (a term)](parked-then-one-fault.md)
- [After `recover`, a majority that was only cut off confirms writes that vanish (a term)](recover-cut-off-majority.md)

## Fixed

- [A cut-over that was called off opened both regions](abandon-opens-both-regions.md)
- [`test/ablation/build` failed](ablation-build.md)
- [A restart took an added cell's anchors for good, and two cells' anchors filled the room for rescues](anchors-across-cells.md)
- [Anchors gathered in one zone, and stayed there](anchors-gather.md)
- [A write that is on its way while a jump is mended can land after its `UNKNOWN`](attempt-across-a-mending.md)
- [A leader took a write after its `UNKNOWN`, when its time and the gateway's differed](attempt-outlasts-its-hold.md)
- [The autoscaler bought machines for another cluster](autoscaler-and-other-clusters.md)
- [The autoscaler ended machines that had been filled again](autoscaler-ends-filled-machines.md)
- [The autoscaler did too much or too little when part of its world was broken](autoscaler-with-partial-knowledge.md)
- [Transactions that waited for an unavailable shard kept a hot key from everyone](away-shard-blocks-hot-key.md)
- [Unshipped changes cost a shard its rescue](backlog-costs-a-rescue.md)
- [A large range could not be removed](backlog-removal.md)
- [A backup said that the planner knew of no replica, when it had not answered](backup-blames-planner.md)
- [A backup made a fleet full that had just been relieved](backup-fills-a-relieved-fleet.md)
- [A backup held a whole list in memory](backup-holds-a-list.md)
- [A new backup copied an interrupted one's snapshots](backup-of-an-older-cut.md)
- [A backup gave up on shards that served](backup-patience.md)
- [A bad block deleted a voter while its standby idled](bad-block-beside-standby.md)
- [With a different bad block in each replica, two were deleted and a notice lost the shard](bad-block-everywhere.md)
- [After a recovery beside a bad block, pruning deleted the last copy of the lost keys](bad-block-leaves-no-mark.md)
- [On a deep shared connection, bans began anew by themselves](ban-begins-anew.md)
- [A client whose command filled its packets was refused for good](ban-on-a-full-packet.md)
- [Brief blips a minute apart emptied a sound machine](blips-empty-a-machine.md)
- [A brief shortage at a merge ended the node with "a table is corrupt"](brief-shortage-exits.md)
- [Archived files and expired credentials stopped backups](bucket-stops-backups.md)
- [A bulk load on thin links blinded the planner (lessened)](bulk-load-blinds-the-planner.md)
- [A BullMQ queue without a tag was refused on an overloaded machine](bullmq-refused-on-a-busy-machine.md)
- [BullMQ runs finished jobs again after its gateway's pause](bullmq-reruns-after-a-pause.md)
- [A busy cell collapsed, and stayed down](busy-cell-collapses.md)
- [With large rows written in many shards, some were neither moved nor parked](busy-shards-not-parked.md)
- [`CLIENT KILL IDLE` closed busy subscribers](busy-subscriber-counts-as-idle.md)
- [XADD MAXLEN on a full stream stopped the follower, and both kinds of cut-over](capped-stream-stops-the-follower.md)
- [The only voter that reached the last machine was replaced, and the shard died](carrier-replaced.md)
- [Voters that fell behind caught up slowly](catch-up-tail.md)
- [A cell crept up on a jump of its clocks several times as fast as promised](ceilings-creep-together.md)
- [Celery gets an earlier run's result](celery-gets-an-earlier-result.md)
- [A gateway's SIGTERM in an outage ended Celery's workers](celery-quits-at-a-stopping-gateway.md)
- [Celery ran a task twice if its queue had another name](celery-runs-tasks-twice.md)
- [A cell that starts on fast clocks deletes live keys](cell-starts-on-fast-clocks.md)
- [Celery's `get()` hung, since a message overtook its `SUBSCRIBE`](changes-of-subscriptions-queue.md)
- [`PUBSUB CHANNELS` failed at 360 kB of names with one tag](channels-of-one-tag-unlisted.md)
- [The simulation's check of expiry omitted the 50 ms that the manual allows](check-omits-a-believed-clock.md)
- [The simulation's check of reach omitted a documented exception](check-omits-an-exception.md)
- [The simulation expected a leader of a shard that rightly waited](checker-and-unwritten-shards.md)
- [A child came back after a recovery had undone its split](child-of-an-undone-split.md)
- [Large writes that contended for keys stopped the sweep](claims-starve-the-sweep.md)
- [Many `CLIENT LIST`s kept new clients waiting](client-list-holds-up.md)
- [Clocks that went back and were mended ended lifetimes early](clocks-back-then-mended.md)
- [Clocks that jumped ahead together deleted live keys](clocks-jump-together.md)
- [A client that had closed took a job](closed-client-takes-a-job.md)
- [A closed pipeline's scripts overwrote a later write of an undeclared key](closed-pipeline-of-scripts-lands-late.md)
- [A closed connection's first script overwrote a later write](closed-script-strays-over-a-later-write.md)
- [A closed connection's script overwrote a confirmed write](closed-script-uses-a-read-key.md)
- [A closed connection's write overwrote a later script's](closed-write-overtakes-a-script.md)
- [A closed connection's write overwrote a later script](closed-write-passes-a-later-script.md)
- [redis-py could not `publish()` on the cluster port](cluster-publish-refused.md)
- [`EVALSHA` waited 4 s for another shard](cold-script-waits.md)
- [`import --from` dropped white space beside a comma in a file's name](comma-in-file-name.md)
- [A command that waited in its session outlasted its right](command-in-hand-outlasts-its-right.md)
- [A transaction that committed as its shard parked kept its locks](commit-as-a-shard-parks.md)
- [A confirmed transaction lost one shard's half](commit-drops-its-half.md)
- [One `CONFIG GET` stalled a gateway's other clients](config-get-stalls-gateway.md)
- [A copied folder of release 0.8 passed for the newest backup](copied-folder-passes-for-the-newest.md)
- [Two copied disks and one reverted disk rolled confirmed writes back](copies-beside-a-reverted-disk.md)
- [A rescue waited behind a copy that could never be installed](copy-for-an-earlier-replica.md)
- [A copy from a busy leader missed its deadline](copy-from-busy-leader.md)
- [The only new copy crashed, and lacked the writes that were confirmed during its fetch](copy-lacks-the-writes-of-its-fetch.md)
- [A copy of a whole cell corrupts the original when the two meet](copy-of-a-whole-cell.md)
- [A process that crashed did not end while its log's pipe was full](crash-hangs-on-a-full-log.md)
- [A planner in a crash loop replaced no lost machine](crash-looping-planner.md)
- [A chain that was cut short replaced the good certificate](cut-chain-replaces-the-certificate.md)
- [After a gateway's network was cut, workers waited for good](cut-gateway-leaves-workers-hanging.md)
- [A shipper that had lost the cluster kept its spare out](cut-off-shipper-keeps-its-spare-out.md)
- [A survivor that was cut off says falsely that no saved write is missing](cut-off-voter-vouches.md)
- [A cut-over passed over servers that did not answer](cut-over-passes-silent-servers.md)
- [A cut-over brought back a large hash's expired fields](cut-over-revives-expired-fields.md)
- [A cut-over exited 0 without having shown that the sides are equal](cut-over-without-proof.md)
- [A write whose second try was cut got the first try's `NOTAPPLIED`, though it had applied](cut-retry-says-notapplied.md)
- [After a forced cut-over, a damaged first region took writes, and dropped those that were left out](damaged-region-stays-open.md)
- [In databases 1 to 15, a long script held up its shard's new keys](database-convoy.md)
- [One wrong clock kept shards from parking](dated-notice-on-a-wrong-clock.md)
- [Stored dates moved though no clock had stepped](dates-move-on-busy-processors.md)
- [`DBSIZE` counted expired keys for up to an hour](dbsize-counts-expired-keys.md)
- [Dead machines counted as clocks, so locks lasted too long](dead-count-as-clocks.md)
- [A dead replacement kept a wave without a planner, and shards were lost](dead-newcomer-as-planner.md)
- [After a mended jump of the clocks, a write landed after its `UNKNOWN`](deadline-dated-ahead.md)
- [A restart or a second notice moved a deadline later](deadlines-moved-later.md)
- [A machine that died as congestion ended was found seconds late](death-as-congestion-ends.md)
- [`spotkv dev` on a copy joined the first, and garbled files started it empty](dev-on-a-copy.md)
- [A data directory in memory was taken without a word](dir-in-memory.md)
- [A node whose directory was deleted confirmed writes](directory-deleted.md)
- [A disk that hung briefly had its machine copied](disk-hiccup.md)
- [`spotkv-disk` formatted a disk of another model](disk-of-another-model.md)
- [Overwrites or a bulk load filled every disk for good](disks-filled-for-good.md)
- [Django started an empty session when a read failed](django-blank-cart.md)
- [Django blanked carts at a gateway's orderly stop](django-blanks-at-sigterm.md)
- [The documents contradicted each other in 15 places](documents-contradict.md)
- [A doomed member kept a lasting machine out of its pool](doomed-member-bars-its-pool.md)
- [The repeat of a MULTI whose token was in doubt got a plain ERR](doubted-multi-says-bad-row.md)
- [One shard that was down kept all later writes out of a restore](down-shard-cuts-a-restore-short.md)
- [Writes to a shard that was down held up a connection's other commands](down-shard-slows-a-shared-connection.md)
- [`drain` called a machine empty while it voted](drain-ends-early.md)
- [A drain called a machine empty that held another history's copies](drain-misses-kept-copies.md)
- [A draw from a large set or hash across tags fetched most of it](draws-across-tags.md)
- [Dropped keyspace events left their subscribers connected](dropped-events-go-untold.md)
- [An empty cell that died stopped every rollout](empty-cell-blocks-rollouts.md)
- [An empty queue filled its machines](empty-queue-fills-its-machines.md)
- [A killed shipper left an empty segment](empty-segment.md)
- [Recovered shards and restored clusters sent no keyspace events](event-setting-lost.md)
- [Keyspace events were lost in silence beside many patterns](events-lost-beside-patterns.md)
- [Expired fields kept a hash full](expired-fields-fill-a-hash.md)
- [A script across tags was never served while other fields of its hash expired](expiring-fields-across-tags.md)
- [A write never ended while its hash's fields kept expiring](expiring-fields-starve.md)
- [An export could crash Redis 7.2](export-crashes-older-servers.md)
- [`export` refused a recreated shard that had its keys back](export-refuses-a-refilled-shard.md)
- [An export to `s3://` wrote a local folder](export-to-a-local-folder.md)
- [Failed reads at a start deleted a node's data, and one bad sector set all of it aside](failed-reads-at-a-start.md)
- [The retry of a failed `WATCH` ended in `EXECABORT`](failed-watch-outlives-retry.md)
- [False alarms about its disk delayed a slow machine's verdict on its network](false-alarms-delay-slow.md)
- [A move across cells told of a live key's expiry](false-expiry-across-cells.md)
- [A far notice kept a machine empty after a near one was withdrawn](far-notice-sticks.md)
- [The feed's tools went by their own clocks](feed-has-two-clocks.md)
- [The feed omitted confirmed writes, with no fault and no gap](feed-merges-writes.md)
- [With the feed on, one RPUSH crashed nodes, and a smaller one made a gap](feed-repeats-the-key.md)
- [A fence held up reads of other tags, and its own reads were slow to fail](fence-too-wide.md)
- [Fenced machines that returned served old values and confirmed writes that vanished](fenced-cell-returns.md)
- [A pool whose machines were fenced wanted one for good](fenced-pool-is-wanted-for-good.md)
- [A fenced machine whose seed was dead never joined again](fenced-stranded.md)
- [recover said falsely that no saved write was missing](fenced-voter-vouches.md)
- [A field that expired and was written again had no `hexpired` event](field-expiry-untold.md)
- [Repairs took the room of rescues and of writes](fifth-copies-take-the-room.md)
- [Files that lacked keys were imported as whole](files-with-keys-missing.md)
- [A finished restore asked for a rerun that was then refused](finished-job-says-incomplete.md)
- [A flapping machine got its leaders back each time](flapping-machine.md)
- [`INCRBYFLOAT` read other numerals than Valkey, and a script could call `UNWATCH`](float-increments.md)
- [A restore did not notice a flush that was given up, or had begun before it](flush-cut-short.md)
- [`recover` confused a follow, and left shards shut for good](follow-across-a-recovery.md)
- [The source counted the follower as a replica](follower-counts-as-a-replica.md)
- [The follower copied stray keys, waited on a dead link, and ended at a large key](follower-strays-stalls-and-stops.md)
- [The follower left its source for a stranger, an old master or another cluster](follower-takes-another-server.md)
- [The last voter trimmed the log that its spare copy needed](follower-trims-the-spares-log.md)
- [A backup of a cluster that follows had halves of transactions](followers-backup-has-half-a-transaction.md)
- [Images of a cell elect although their live seed answers](forgotten-images-ignore-their-seed.md)
- [A faultless upgrade refused MGET and DEL when the format rose](format-rise-refuses.md)
- [A cell that had been drained got no shards back](former-guest-stays-draining.md)
- [A former self still wins once its first revival has left the list](former-self-outlasts-its-revivals.md)
- [A revived shard that splits, or changes its members, beats the true one](former-self-wins.md)
- [Founded cells did not help each other with growth off, or with different times](founded-cells-do-not-help.md)
- [Four leads in the feed's tools](four-leads-in-the-feeds-tools.md)
- [Four seeds of `ce999f9` that failed and had not been traced](four-untraced-seeds.md)
- [An idle machine with a full disk blocked `recover` once](full-bystander-blocks-recover.md)
- [A full fleet stayed full after the keys that filled it were deleted](full-fleet-stays-full.md)
- [A full shard refused a `DEL` for the `SET` behind it](full-shard-refuses-a-pipelined-delete.md)
- [A helping cell made further copies while first ones waited](further-copies-before-first-ones.md)
- [A log that was damaged while the node was empty dropped all later writes](gap-on-empty-node.md)
- [Commands across tags took a gateway to three times its memory](gateway-holds-images.md)
- [`SCAN` and `DBSIZE` took a gateway past its memory](gateway-own-replies.md)
- [The gateways' secret could change hidden rows, and take another's replies](gateways-secret-reached-too-far.md)
- [A split that was given up left rows for good](given-up-split-leaks-rows.md)
- [On GKE the chart's nodes were killed before they parked](gke-kills-after-15-s.md)
- [Go client: a cancelled write overwrote a later one](go-client-cancel.md)
- [Go client: abandoned reads blocked every shard, and the longest hold overflowed](go-client-hold.md)
- [The Go client's `Scan` passed a write that it had given up](go-scan-passes-a-write.md)
- [The status called a live machine gone after the planner's zone returned](gone-after-a-zone-returns.md)
- [One crash after two announced losses stopped shards](gone-voters-still-count.md)
- [A script that read 500 bytes was refused as over 12 MiB](guess-fills-the-image.md)
- [A script was refused for reading two tags of one shard in turn](guess-forgets-a-tag.md)
- [Rows that a script never read still had it refused as over 12 MiB](guess-in-one-shard.md)
- [In an upgrade from 0.9, half of a `MULTI` applied again](half-a-multi-again.md)
- [In an upgrade from 0.7, a MULTI applied without its XADD](half-a-multi-in-an-upgrade.md)
- [Ending the input refused a whole pipeline](half-close-drops-writes.md)
- [The halt of two histories lapsed](halt-of-clones-lapses.md)
- [A request that killed its leader went on to kill a majority](harmful-request-ends-a-third.md)
- [A write that lost two nodes in turn got `UNKNOWN` before its deadline](harmful-unknown-early.md)
- [A machine that waited for its cell blamed its seeds, and never joined if they went](held-machine-is-told-nothing.md)
- [Messages that waited for their turn took ten times their memory](held-messages-take-too-much.md)
- [Short of memory, a gateway started writes whose close was hidden](hidden-close-without-memory.md)
- [The gateway's own token made plain commands fail or hang](hidden-token-refuses-commands.md)
- [Shards were lost beside machines with a hint or a later notice](hinted-machines-take-nothing.md)
- [A busy shard never got its standby back](hot-standby.md)
- [Transactions on two hot keys collapsed to zero under a small overload](hot-transactions-collapse.md)
- [Behind hundreds of gateways, transactions on two hot keys collapse to zero](hot-transactions-many-gateways.md)
- [A hub kept electing a candidate that could not hear it](hub-that-its-client-cannot-hear.md)
- [The only voter that could win waited for its team without end](hub-waits-for-the-team.md)
- [A shard had no leader, though a voter reached a majority](hub-with-short-log.md)
- [A disk that hung under its tables was never called ailing](hung-table-writes.md)
- [An idle cell on late hosts was called overloaded](idle-cell-called-overloaded.md)
- [After a silent loss, idle shards' elections crowded out those that requests waited for](idle-elections-crowd-out-requests.md)
- [Commands across tags did not know that the feed was on, or that the cluster was shut](image-lacks-the-shards-settings.md)
- [Import refused files of the newest Redis and Valkey](import-newer-servers.md)
- [A replica's AOF base was imported as whole](import-replica-base.md)
- [Input that came as a process stopped ticking was not reported](input-lost-as-ticks-end.md)
- [One SINTER took a majority of nodes past their memory](intersection-memory.md)
- [An intersection with a large set of another shard was never served](intersection-of-a-large-set.md)
- [Backups and restores that spanned `recover` exited with 0, with keys missing](jobs-across-a-recovery.md)
- [A brief jump of the clocks withdrew a notice for good](jump-ends-a-notice.md)
- [After a jump in traffic, requests were kept until they failed](jump-keeps-requests-until-they-fail.md)
- [A `keep` restore made a running `overwrite` skip its keys](keep-overtakes-overwrite.md)
- [A killed client's writes applied after `CLIENT KILL` had replied](killed-client-goes-on.md)
- [A shard parked on two voters without a tie-breaker](lagging-tie-breaker.md)
- [A large command beside a long script took a small node past its memory](large-beside-script.md)
- [An export in parts could replace a file](large-export-replaces-a-file.md)
- [One large value stopped the recipe for Kafka for good](large-value-stops-kafka.md)
- [One large write on thin links stopped its shard for minutes](large-write-stops-shard.md)
- [A shard without a majority let its last copies leave](last-copies-leave.md)
- [A wave that was taken for a shutdown lost a cell's data](last-voter-not-parked.md)
- [A delayed drain undid its cancel](late-drain-undoes-cancel.md)
- [A leader whose time trailed did not park before a deadline](late-notice-deadline.md)
- [AWS took machines late, and their nodes had dropped the notice](late-reclaim-undoes-the-rescue.md)
- [A late report halted a new child for good](late-report-disputes-a-child.md)
- [A late shipper turned an ended feed on again](late-shipper-turns-the-feed-on.md)
- [The status believed a stale seed that answered late](late-stale-seed-believed.md)
- [After a gateway's pause, later input made an old write look new](later-input-freshens-an-old-write.md)
- [In a stall, a later waiter on one list took the job](later-waiter-takes-the-job.md)
- [After a mended jump a gateway dated its writes ahead for good](lead-outlasts-a-jump.md)
- [A shard died under a leader that could not reach the last machine](leader-cannot-reach-the-last-machine.md)
- [The leader of a busy shard never handed over](leader-never-hands-over.md)
- [A shard stayed on three voters beside learners that had caught up](learner-replaces-a-learner.md)
- [Two machines can move a cell's time on, and end lifetimes early](lifetimes-end-early.md)
- [Older, renewed and imported lifetimes had no timely event](lifetimes-without-alarms.md)
- [A lifted fence returned at the source's restart](lifted-fence-returns.md)
- [A limit failed one command of a transaction, and the others applied](limit-fails-half-a-transaction.md)
- [A transaction's locks counted against no limit](locks-take-no-room.md)
- [A lost or stuck reader of the log stopped a cell](log-reader-gone.md)
- [Other clients' unread replies blanked Django's sessions](lone-read-refused-for-memory.md)
- [Twins stayed if their cell had no other machine](lone-twins.md)
- [After one long wait, no node could start again](long-hold-stops-restart.md)
- [A long pipeline hung for 31 s, and was cut](long-pipeline.md)
- [Lookups of long members took a script past its limit](lookups-of-long-members.md)
- [A transaction across tags was refused if it touched 130 members and then read the collection](lookups-then-a-scan.md)
- [No log told of a notice, a loss or a drain](losses-unlogged.md)
- [`recover` had no names for a cell that was lost just after its founding](lost-cell-loses-its-names.md)
- [A damaged end of the manifest brought back an older replica, which voted](manifest-forgets-install.md)
- [Several pairs of twins outbid each other without end](many-twins-outbid-each-other.md)
- [A pattern or key that is not UTF-8 was misread](match-binary-pattern.md)
- [A mend that spanned a split changed the child's rows](mend-across-a-split.md)
- [An MGET across shards gave nil for a key that existed](mget-misses-a-deletion.md)
- [Plain MGETs took locks and failed, if anybody deleted other keys](mget-takes-locks.md)
- [A member that missed a split gave up the upper half too early](missed-split-drops-a-half.md)
- [Machines that missed another cell's call for help fetched none of its shards](missed-tie-loses-a-shard.md)
- [A move out said that the server had every write, and compared nothing](move-out-compares-nothing.md)
- [Routine moves go round in a circle where a disk holds about 15 replicas](moves-circle-on-tiny-disks.md)
- [Rails kept stale values](mset-across-tags.md)
- [A new gateway did not use a voter in another cell](new-gateway-ignores-the-anchor.md)
- [A change of leader in a wave stopped writes for a whole copy](new-leader-stops-writes.md)
- [A child had no leader after a power loss just after its birth](new-member-bears-a-blank-child.md)
- [New parents of the data directory were not synced](new-parents-unsynced.md)
- [A new planner let a shard with two histories serve old values](new-planner-ends-a-halt.md)
- [A cell was added beside cells with different times, and sessions ended](new-planner-forgets-the-times.md)
- [A new planner let `trust-clocks` through just after a step back](new-planner-trusts-a-step-back.md)
- [A new machine expired no key for its first 2 s](newcomer-expires-nothing.md)
- [A newcomer took a waiter's job, and waiters got theirs out of order](newcomer-takes-a-waiters-job.md)
- [Newcomers waited for a dead cell's planner, and missed the next wave](newcomers-wait-for-a-dead-cell.md)
- [A parked shard got no spare copy in another cell](no-spare-in-another-cell.md)
- [A node's memory passed its bound in three ways](node-memory-kept.md)
- [The nodes' uploads were neither paced nor checked](nodes-uploads-unchecked.md)
- [A wave with notice lost a cell's shards beside idle machines](notice-beside-a-small-cell.md)
- [A notice that came while most clocks were back was acted on late](notice-while-clocks-are-back.md)
- [A slow metadata service hid notices, and a doomed machine forgot its own](notices-missed-or-forgotten.md)
- [A dead machine of another cell stayed in a shard for good](offered-machine-never-dies.md)
- [Offers of salvages crowded out the rescue, and half of the shards were lost](offers-jam-the-rescue.md)
- [The second release's backup tore transactions, and exited 0](old-backup-tears.md)
- [Old disks of a cell revived shards that had moved](old-disks-of-a-moved-shard.md)
- [Two old disks from a time of parking revived their shards](old-disks-of-a-parked-shard.md)
- [A cut-over took any ended feed of a retired cluster for its last](old-feed-taken-for-the-last.md)
- [A script that published through a gateway of 0.8 closed the subscribers of new ones](old-gateways-script-closes-subscribers.md)
- [In an upgrade, old gateways starved new ones on shared keys](old-gateways-starve-trains.md)
- [A recovered shard never got its third voter](old-leader-blocks-a-recovery.md)
- [An old node that started for a moment deleted every standby](old-node-deletes-standbys.md)
- [An old program's backup lacked tokens, and had wrong lifetimes](old-program-backs-up.md)
- [An error on one of AWS's items hid the others](one-aws-item-hides-others.md)
- [One bad block in a small table cost every key of the shard](one-bad-block-costs-the-shard.md)
- [Each SETBIT put its whole bitmap in the feed](one-bit-ships-its-bitmap.md)
- [One clock that was left ahead after a mended jump ruled for ten minutes](one-clock-left-ahead.md)
- [One machine's clock deleted live keys](one-counter-leaps.md)
- [A doomed cell was lost since it could not reach the other cell's planner](one-cut-planner-loses-a-cell.md)
- [A long script that outlasted one key held up short requests of other tags](one-expiry-holds-shard.md)
- [One clock that was fast at a start let a later jump delete live keys](one-fast-clock-voids-ceiling.md)
- [One full machine refused growing writes on all its shards](one-full-machine.md)
- [After a reboot, one machine's old log stood for its whole cell](one-machine-speaks-for-its-cell.md)
- [A shard died with its only new copy, beside an idle machine of the same pool](one-pool-fetches-one-copy.md)
- [A shard that is left with one pool keeps one copy](one-pool-keeps-one-copy.md)
- [One pop across tags fetched the whole sorted set](one-pop-fetches-all.md)
- [A secret that only one side refused was never named](one-sided-secret.md)
- [A link that failed one way just after a delay cost requests](one-way-cut-after-a-delay.md)
- [The last writes died if a shard's only new copy crashed while it caught up](only-new-copy-crashes.md)
- [After an orderly stop, shards with a majority stayed down](orderly-stop-then-zone.md)
- [An original and its admitted copy both stay for ever](original-outbids-for-ever.md)
- [One push that timed out stopped a queue's reads and pops for a minute](orphan-blocks-a-shard-that-serves.md)
- [A write that Sidekiq had given up replaced a later one](orphan-replaces-a-later-write.md)
- [A stall of 4 s jammed a Sidekiq queue for good, and lost its jobs](orphans-jam-their-queue.md)
- [`DEL` failed when another program had filled the disks](others-fill-every-disk.md)
- [After an outage, `PUBLISH` and `PUBSUB` miscounted subscribers](outage-counts-no-subscriber.md)
- [In an outage the machines with the last copies were shown as empty](outage-looks-empty.md)
- [An export or a backup replaced another](output-overwritten.md)
- [An overloaded shard was not parked](overload-not-parked.md)
- [A write that was given up while it waited at its leader overwrote a later one](overtaken-while-waiting.md)
- [A move in overlooked a string that a failed BITFIELD had padded](padded-string-goes-unseen.md)
- [Celery's `get()` of a finished task hung on parked shards](parked-celery-result-hangs.md)
- [A parked shard refused reads of a key that had once got `UNKNOWN`](parked-fenced-read.md)
- [A parked home left other shards' keys locked](parked-home-keeps-locks.md)
- [`PUBSUB` denied a subscriber while its exchange was parked](parked-shard-counts-no-subscriber.md)
- [An announced wave cost hundreds of shards their majority](parking-too-late.md)
- [A shard came to depend on a machine that had just died](parks-on-a-dead-machine.md)
- [A password that worked alone was refused beside another](password-beside-another.md)
- [A change of leaders doubled the life of a dead gateway's locks](patience-begins-again.md)
- [Some patient commands got errors in an outage](patient-commands-got-errors.md)
- [A worker found an id before its order](pipeline-out-of-order.md)
- [Ordered pipelines collapse on uneven hosts](pipelines-collapse-on-uneven-hosts.md)
- [`spotkv plan` misread some files of costs](plan-misreads-its-file.md)
- [One cut link to the planner ended repair](planner-link-cut.md)
- [A read returned part of another key's value](poll-answer-overwritten.md)
- [A pop that shared a call with an ordinary write lost its job](pop-behind-a-failed-write.md)
- [On a full fleet, one crash hung a worker for good](pop-in-doubt-on-a-full-fleet.md)
- [Many steps on a large collection across tags took a round for each row](pops-across-tags.md)
- [A stall lost the jobs of plain workers, and of Sidekiq and Celery](pops-lose-jobs-in-a-stall.md)
- [Readers went on in another history of the feed](position-names-no-history.md)
- [`precheck` ignored `SIGINT` and `SIGTERM`](precheck-ignores-signals.md)
- [Probes of the disk made an emptied node's log grow](probes-grow-the-log.md)
- [Promotions crowded a zone or a family](promotion-crowds.md)
- [Pruning deleted the feed's last base](prune-deletes-the-last-base.md)
- [Pruning deleted strangers' folders, and running backups](prune-deletes-what-is-not-its-own.md)
- [`prune` kept only a backup that lacked a file](prune-keeps-a-damaged-backup.md)
- [Pruning deleted others' folders, and files of a backup that then exited with 0](pruning-deletes-too-much.md)
- [A queued `EVALSHA` was checked again as an `EVAL`](queued-evalsha-is-checked-as-eval.md)
- [A pipeline that had waited for its turn overwrote a later write](queued-pipeline-overwrites.md)
- [A range of few, long members could not be removed](range-of-long-members.md)
- [After a move out, READONLY said that the cluster follows another server](readonly-blames-a-follow.md)
- [A patient write that had applied was answered with READONLY](readonly-for-an-applied-write.md)
- [Reads of many small collections across tags always timed out](reads-of-many-collections.md)
- [A second graceful reboot left a parked shard to `recover`](reboot-twice-parked.md)
- [After a rollout, a reboot waited for the drained machines, under a healthy status](reboot-waits-for-drained-machines.md)
- [Recover failed, or threw rows away, when its survivors had missed splits](recover-after-missed-splits.md)
- [`recover` had shards that it did not name drop a confirmed transaction](recover-drops-a-confirmed-transaction.md)
- [`recover` deleted the only copy of the latest writes for a bad block](recover-drops-latest-copy.md)
- [After a cell's loss, recover fenced only eight machines, and machines were wanted in a nameless pool](recover-fences-eight.md)
- [`recover` fenced the machines that it told the operator to bring back](recover-fences-sound-copies.md)
- [A shard rebuilt from a copy with a bad block stayed down](recover-from-bad-block.md)
- [`recover` recreated a shard that a new machine held](recover-misses-newcomers.md)
- [recover beside twins took the short log](recover-sees-one-twin.md)
- [`recover` wiped an added cell that only the operator could not reach](recover-wipes-an-added-cell.md)
- [`recover` deleted a shard's last copies for one bad block each](recover-wipes-damaged.md)
- [`recover` went on beside running machines](recover-without-a-fence.md)
- [redis-py applied a transaction twice at the settings of the manual](redis-py-transaction-twice.md)
- [A gateway refused a write to a shard that had been rebuilt](refused-by-an-old-route.md)
- [A worker's refused write landed behind the next](refused-write-lands-behind-the-next.md)
- [A leader that refused every request was called healthy](refusing-leader-called-healthy.md)
- [A reload of the users ended a gateway with one script twice in an open MULTI](reload-in-a-multi-ends-gateway.md)
- [A renamed key's line had no value, or an expiry that the key lacked](renamed-key-has-no-value.md)
- [The last nodes to stop moved shards into one zone](repairs-while-a-cell-stops.md)
- [The repeat of an order did not get its first reply](repeats-got-other-replies.md)
- [A replaced anchor deleted the only copy that stayed](replaced-anchor-deletes-last-copy.md)
- [A prompt replacement joined the wrong cell](replacement-in-wrong-cell.md)
- [After a pool is replaced, a fifth copy waited two minutes for a zone](replacement-waits-for-a-zone.md)
- [A learner that had nearly caught up was told to fetch the shard again](replay-given-up-for-a-slow-copy.md)
- [Large replies passed a gateway's limit on memory](replies-find-the-same-room.md)
- [Reports counted unlike things as one](reports-join-unlike-things.md)
- [A transaction gave way twice between two equally hot keys](requests-give-way-twice.md)
- [A rescue crawled on a path whose delay came and went](rescue-crawls-through-jitter.md)
- [A rescue that was nearly done was given up for a copy that had just begun](rescue-given-up.md)
- [Shards died or stayed parked beside idle machines of another cell](rescues-stop-at-the-border.md)
- [Sidekiq 8 lost a job when its resend got `UNKNOWN`](resend-of-an-unapplied-write.md)
- [A long pipeline counted twice through two gateways, with no fault](resend-through-another-gateway.md)
- [The gateway misses some resent pipelines, and refuses some new ones](resends-are-misjudged.md)
- [Resends counted twice in a crowd, or behind an ordinary write](resends-that-were-forgotten.md)
- [A write that a library sends again applied twice, and nothing could prevent it](resent-write-applies-twice.md)
- [Three fast clocks of eight expired a key early](restart-after-growth.md)
- [A restart of a node whose disk another program filled stopped all new keys](restart-of-a-filled-node.md)
- [The restore after `recover` revived deleted keys everywhere](restore-after-recover-revives.md)
- [A restore took the oldest backup of a series](restore-guesses-the-oldest-backup.md)
- [A restore of over seven days ended by saying that the cluster was flushed](restore-outlasts-seals.md)
- [A restore parted tokens from their keys](restore-parts-tokens-from-keys.md)
- [A restore made a worker lose its job](restore-takes-a-workers-job.md)
- [A stream's consumer was never idle after a restore to a time](restored-consumer-is-never-idle.md)
- [A backup that was begun or resumed after `recover` was called whole](resume-after-recover-is-whole.md)
- [`--resume` never began again beside a dead voter](resume-beside-a-dead-voter.md)
- [`backup --resume` passed off an older backup, or kept a short file](resume-trusts-the-place.md)
- [A retired cluster served stale reads, kept its waiters, and called itself master](retired-cluster-looks-alive.md)
- [A removed password went on working, and guesses were not slowed](revoked-password.md)
- [Connections outlasted their rights](revoked-user-stays.md)
- [A few thousand small changes were refused as 24 MiB written](rewrites-count-as-written.md)
- [A deleted secret went on reading data](rotated-secret-copy.md)
- [A rescue that began as a routine copy did not resume](routine-fetch-does-not-resume.md)
- [A new cell stayed in two halves](rows-with-one-stamp.md)
- [No backup could be written to an S3 directory bucket](s3-directory-bucket.md)
- [No backup or restore worked with an HTTPS server that prefers HTTP/2](s3-http2.md)
- [A shard's file of over 5 GB could not go to S3](s3-large-file.md)
- [One passing failure of an S3 server ended a backup](s3-more-trouble.md)
- [`--s3-machine-role` failed if the metadata service took 0.6 s](s3-slow-metadata.md)
- [A full machine refused overwrites of the same size](same-size-refused.md)
- [One SCAN of an empty database asked every shard](scan-empty-database.md)
- [`SCAN` failed at one large hash tag](scan-large-tag.md)
- [`SCAN`, `KEYS` and `DBSIZE` did not wait for a write that was given up](scan-passes-a-late-write.md)
- [Ordinary scripts on keys of two shards never ended](script-across-shards-never-ends.md)
- [A script across tags is refused while one of its shards' times is ahead](script-between-shard-times.md)
- [Scripts in the same millisecond drew the same random numbers](script-random-repeats.md)
- [A script across cells went by the wrong cell's time](script-takes-another-cells-time.md)
- [`TIME` fell by 1.8 s in a script on two shards](script-time-across-shards-after-a-step.md)
- [A script on two shards got a TIME that another script had](script-time-across-shards.md)
- [`TIME` repeated or fell between scripts of one shard](script-time-repeats-without-a-common-key.md)
- [A script's `TIME` could repeat after a change of leader](script-time-repeats.md)
- [Locks that ended some seconds after a script's `TIME` vanished when the clocks were mended](script-time-while-clocks-back.md)
- [The scrub took away a backup's pace](scrub-stalls-backups.md)
- [A second copy takes the room that a first one needs](second-copy-before-a-first.md)
- [A follower emptied its cluster to copy again](second-copy-empties-the-target.md)
- [A second run with `overwrite` missed keys that were changed during the first](second-run-misses-changes.md)
- [A second run of a restore overlooked a large hash](second-run-overlooks-a-hash.md)
- [A restore or import that was run again revived deleted keys](second-run-revives-keys.md)
- [A second run with another `--existing` undid writes, or ended half done](second-run-under-another-rule.md)
- [A secret in a pipe gave misleading advice, or a long wait](secret-in-a-pipe.md)
- [A seed said that the sweep held up a writer](seed-churn-of-another-type.md)
- [The simulation expected room on a disk that it had made too small](seed-disk-full-from-the-start.md)
- [The simulation expected a leader after a blackout and a lost replica](seed-image-before-a-replica.md)
- [A seed said that a large value was sent again](seed-large-value-detour.md)
- [Late orders had a machine fetch one shard again and again](seed-late-salvage-orders.md)
- [The simulation called a shard lost that was serving](seed-serving-shard-called-lost.md)
- [A standby that had just stopped taking entries was promoted, and its shard stalled](seed-standby-chased.md)
- [The simulation expected a write to be served just after a recovery](seed-write-just-after-a-recovery.md)
- [Given seeds of two clusters, a program took whichever answered first](seeds-of-two-clusters.md)
- [An incremental backup inherited a damaged file, and exited with 0](series-inherits-damage.md)
- [A replica that had been set aside bore a child without a vote](set-aside-parent-bears-a-blank-child.md)
- [`recover` gave a sound shard two histories](shard-returns-beside-its-recovery.md)
- [One shard stayed down after a rebuilt history was given up](shard-stays-down-after-two-histories.md)
- [After a dropped backlog the shipper never caught up](shipper-holds-a-whole-backlog.md)
- [A gateway's pause of 4 s cost workers with a timeout of 10 s their jobs](short-pause-outlasts-a-pops-timeout.md)
- [A short stall ran BullMQ's jobs twice, and lost events of socket.io's sharded adapter](short-stall-reruns-and-drops.md)
- [Commands of many short words took a gateway past its memory](short-words.md)
- [Keys expire late after half of a cell is lost and the rest restart](shrunk-cell-expires-late.md)
- [A machine that missed one order was shunned for ever](shunned-after-one-order.md)
- [`SIGTERM` from a loop left shards that needed every last machine](shutdown-in-a-loop.md)
- [Sidekiq 8 lost the jobs that failed during a stall of 10 s](sidekiq-loses-retries.md)
- [A stall of 4 s put each of Sidekiq's failed jobs in `retry` twice](sidekiq-retries-twice.md)
- [A zero in a script had the wrong sign](sign-of-zero.md)
- [`SIGTERM` near a notice's deadline was withdrawn with the notice](sigterm-after-a-notice.md)
- [In an outage the silent machines were shown as empty](silent-machines-look-empty.md)
- [One silent name server stopped joins and repairs](silent-name-server.md)
- [The simulation ran a repair that production never runs](simulated-disk-never-mended.md)
- [Deep pipelines crawled for up to 15 s after a stall](slow-after-stall.md)
- [A few slow clients made a gateway refuse the others](slow-clients.md)
- [In a slow drought no standby was rebuilt](slow-drought.md)
- [A gateway took a minute to stop](slow-gateway-stop.md)
- [Starved hosts spent half of the standbys](slow-machines-spend-the-standbys.md)
- [A parcel whose step took over a second was tried for ever](slow-parcel-stops-events.md)
- [A slow prepare kept a sound shard's key locked for a whole hold](slow-prepare-keeps-lock.md)
- [A script of 100 ms deposed healthy leaders](slow-script-deposes-its-leader.md)
- [Cold reads or the sweep made sound machines ailing](slow-work-taken-for-a-hung-disk.md)
- [`SLOWLOG` showed other clients' values](slowlog-shows-values.md)
- [socket.io loses and swaps events](socket-io-loses-order.md)
- [One `SORT` crashed nodes, or held a worker for a minute](sort-passes-its-limits.md)
- [A machine that had been full was sent a shard again and again](spare-copy-given-up-again.md)
- [A split shard travelled uncompressed, and was lost despite notice](split-shard-travels-uncompressed.md)
- [One stale seed made recover roll back a healthy cluster](stale-seed-recover.md)
- [A machine that was off during the upgrade lowered the format](stale-table-stops-transactions.md)
- [A restore that had stalled undid later writes](stalled-restore-wakes.md)
- [A standby made large writes miss their hold](standby-delays-large-writes.md)
- [Building a standby filled the voters' disks](standby-fills-disk.md)
- [A standby in a lost voter's pool kept its shard on four voters](standby-in-a-lost-voters-pool.md)
- [A half-built standby started again when it was called up](standby-starts-again.md)
- [A machine that missed `standbys on` or `off` undid it](standbys-undone.md)
- [A starved gateway stayed on one processor, and a paused one took them all](starved-process-keeps-one-processor.md)
- [The status blames silent machines when a voter is missing from an old disk](status-blames-silent-machines.md)
- [The status counted shards as unavailable while the planner changed](status-during-a-change-of-planner.md)
- [A shard was lost in a wave while its only staying voter was fetching a copy](staying-voter-still-fetching.md)
- [A script across tags that took one step on each of many collections was never served](step-on-each-of-many.md)
- [`SIGUSR1` to all at once left some nodes without a stop record](stop-at-once-leaves-no-record.md)
- [A cell that was emptied by `SIGTERM` stayed unavailable](stopped-cell-never-says-it-is-vacant.md)
- [Without standbys, a node that stopped by SIGUSR1 was copied away and back](stopped-node-is-copied.md)
- [A stopping gateway answered `UNKNOWN` while a leader could still take the write](stopping-gateway-unknown-early.md)
- [One late machine of an old release stopped every upgraded node](straggler-stops-the-fleet.md)
- [A stray key's expiry ended the follower](stray-expiry-ends-follower.md)
- [A `SUBSCRIBE` swapped the messages of one tag](subscribe-reorders-a-tag.md)
- [A recovery lost a subscription in silence](subscription-lost-in-a-recovery.md)
- [`--successor` did not move go-redis or redis-py](successor-does-not-move.md)
- [ioredis lost a `WATCH`, tore a `MULTI` or stayed with the successor at a gateway's restart](successor-ioredis.md)
- [node-redis lost a `WATCH`, tore a `MULTI` or changed database at a move](successor-node-redis.md)
- [The last writes die if the only survivor crashes just behind them](survivor-crashes-within-the-lead.md)
- [One full or hung disk blocked recover](survivor-disk-blocks-recover.md)
- [Doomed voters stopped waiting for the machine that stays](survivors-written-off.md)
- [The sweep forgot an expiry if its time stepped back](sweep-forgets-an-expiry.md)
- [Frequent elections kept the sweep from the end of a large tag](sweep-restarts-in-a-tag.md)
- [The tests' S3 server spun on its own locks](test-s3-server-spins.md)
- [Three small differences from Valkey](three-differences-from-valkey.md)
- [Three failing seeds of `92107043`, and seven that cannot be replayed](three-failing-seeds.md)
- [After a start on fast clocks, a script's `TIME` is ahead](time-after-a-fast-start.md)
- [One shard of the full fleet stalled for 15 to 17 s](timers-from-a-pause-stall-a-shard.md)
- [`INCRBYFLOAT` differed from Valkey at the ends of its range](tiny-increments.md)
- [A long title in a password file was a password](title-is-a-password.md)
- [A close over TLS went unseen, and its pipeline overwrote a later write](tls-close-goes-unseen.md)
- [A refusal used up a token](token-spent-by-a-refusal.md)
- [An order across cells applied again at each repeat](token-takes-another-cells-time.md)
- [`bench` and `traffic` could not use a gateway with TLS](tools-over-tls.md)
- [Four tools succeeded without a recreated shard's keys](tools-pass-over-a-recovery.md)
- [A trace's `PREEMPTED` counted as stopped](trace-words.md)
- [A transfer of leadership stalled its shard in three ways](transfer-stalls.md)
- [Triage went by a shard's first deadline](triage-by-first-deadline.md)
- [Removing a range of large jobs from Sidekiq's sets was refused](trimming-sidekiqs-set-is-refused.md)
- [A twin gave way on stale knowledge](twin-stale-knowledge.md)
- [Beside a twin, a parked shard's copies applied different entries](twin-votes-in-a-parked-shard.md)
- [Two `CONFIG SET`s at once left shards with different settings](two-config-sets.md)
- [A shard with two histories still lost the live one](two-histories-lose-one.md)
- [Two inits founded two clusters, and init exited before anything was stored](two-inits.md)
- [Two restores spliced a collection, hid a flush from each other, or shared an empty cluster](two-jobs-at-once.md)
- [The nodes of one cell can give dates that stay 51 ms apart](two-leads-in-one-cell.md)
- [Two old disks outvoted the good one after 65 s](two-old-disks.md)
- [After two suspends in a row, a leader ended a new lifetime early](two-suspends-in-a-row.md)
- [Passwords crossed the network in the clear, and other programs' scripts could land late](two-unsafe-defaults.md)
- [The tests of datagrams failed by chance](udp-port-taken-in-tests.md)
- [A restore took a failed, torn backup for whole](unconfirmed-backup-restores.md)
- [An unconfirmed train failed the rounds before it](unconfirmed-train-failed-earlier-rounds.md)
- [A backup replaced the last copy of a shard](undecided-copy-replaced.md)
- [A shard held its writes for seconds despite notice, until a copy had ended](understated-pledge-holds-writes.md)
- [A cell waited for ever for children that a recovery had undone](undone-child-in-another-cell.md)
- [Writes died beside an absent anchor and a copy that never ended](unfinished-copy-stands-for-a-voter.md)
- [Tokens outlasted their keys after an unfinished restore or an overwriting import](unfinished-restore-keeps-tokens.md)
- [A leader took a member that it had not heard of for no survivor](unknown-member-is-no-survivor.md)
- [A cut-over passed over a replica whose link was down](unlinked-replica-is-not-fenced.md)
- [A malformed RESTORE, or tiny scores, froze nodes](unmetered-parsing.md)
- [On an unordered connection, a script with an undeclared key applied twice, or was never answered](unordered-script-runs-twice.md)
- [A wrong --advertise blinded the status, which advised recover](unreachable-planner.md)
- [A standby that its leader could not reach was called up](unreachable-standby.md)
- [Sound nodes were unready after a large drain](unready-after-a-drain.md)
- [The defaults of the chart, the package and the module could lose data](unsafe-defaults-of-deployments.md)
- [`UNSUBSCRIBE` hid a gap](unsubscribe-hides-a-gap.md)
- [`UNSUBSCRIBE` ends before the events of confirmed writes have come](unsubscribe-hides-lost-events.md)
- [An `UNSUBSCRIBE` beside a `SUBSCRIBE` put messages out of order](unsubscribe-reorders-a-tag.md)
- [An upgrade ended before a new cell's nodes had their turn](upgrade-forgets-a-new-cell.md)
- [A connection hung after TCP urgent data](urgent-data-hides-input.md)
- [A verdict rested on a ping from before the link healed](verdict-on-an-old-ping.md)
- [A planner's verdict on a parent took a vote from its child](verdict-takes-a-childs-vote.md)
- [A shard kept one voter in another cell for good](voter-never-comes-home.md)
- [A wait behind other commands was in no metric](wait-behind-commands-unmeasured.md)
- [The manual's restart loop failed with its own AWS settings](wait-by-host.md)
- [`wait --machine` succeeded for a node that kept crashing](wait-misses-restarts.md)
- [A later waiter took the first one's job, and `XREAD +` skipped entries](waiters-out-of-turn.md)
- [Clients that waited for their replies were refused by the million](waiting-clients-refused.md)
- [Commands that waited through an outage outlasted their rights](waiting-commands-outlast-their-rights.md)
- [BullMQ's finished jobs ran twice after a stall](waiting-commands-refused-for-memory.md)
- [One waiting worker kept a list's other waiters asleep](waiting-worker-blocks-its-line.md)
- [A worker's waiting write overwrote a confirmed one, 20 s later](waiting-write-lands-long-after.md)
- [Demotion and parking answered writes that no survivor had](waiting-writes-let-go.md)
- [One filled disk made its pool want hundreds of machines](wanted-after-a-filled-disk.md)
- [`WATCH` erased keys of a cluster that follows a Redis](watch-erases-followed-keys.md)
- [`WATCH` of many absent keys took seconds](watch-many.md)
- [After `recover`, `EXEC` applied though its watched key had been written](watch-survives-recover.md)
- [`EXEC` ran though its commands found a watched key expired](watched-key-expires-in-exec.md)
- [An overload of transactions collapsed a cell to zero, even if no two shared a key](wide-transactions-collapse.md)
- [A write over many keys never ended while others wrote to some of them](wide-write-starves.md)
- [After a power loss, shards waited for good for the former nodes of one wiped machine](wiped-machine-ends-no-wait.md)
- [Connections without a password stopped those with one](without-password.md)
- [`CLIENT KILL` missed most gateways, and reported success](woken-planner-omits-gateways.md)
- [A voter that woke alone served expired sessions](woken-voter-serves-expired-keys.md)
- [Scripts within the limits never succeeded](work-within-limits-never-succeeds.md)
- [A backlog behind a worker's waiting write wedged its tag](workers-backlog-wedges-its-tag.md)
- [A large `MULTI` on a worker's connection was tried for ever](workers-multi-never-ends.md)
- [A worker's pipeline takes a round for each write behind a read](workers-pipeline-goes-by-rounds.md)
- [A pause of their gateway ended Celery's and RQ's workers](workers-quit-at-a-paused-gateway.md)
- [A stall ended workers and lost jobs](workers-quit-in-a-stall.md)
- [A write behind a waiting `UNSUBSCRIBE` overwrote a confirmed one, 20 s later](write-behind-unsubscribe-lands-late.md)
- [A write that stays in doubt for a minute ends a worker](write-in-doubt-ends-a-worker.md)
- [A write that was read just before its gateway's pause landed after it](write-read-just-before-a-pause.md)
- [Writes were refused after 0.2 s of their hold](write-refused-before-its-hold.md)
- [Doomed voters saved writes that the last survivor never got](writers-outrun-the-survivor.md)
- [`XREAD` with several `$` returned half of a transaction](xread-sees-half-a-transaction.md)
- [`INCRBYFLOAT` took `0e99999999999999999999ab` for zero](zero-with-a-tail.md)
- [After a zone's loss, prompt replacements all missed one cell](zone-replaced-in-wrong-cells.md)
- [One notice put three voters in a zone, and the shard was called healthy](zones-across-cells.md)
