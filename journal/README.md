# Journal

Each file in this folder records a design decision, with its numbers and what failed. `bugs/` has one file for each bug: who found it, how it showed, its cause, its fix, its cost and its test.
Where a fix left something, its file says so, and the README's [known issues](../README.md#known-issues) list it.

## Open bugs

- [A write that is on its way while a jump is mended can land after its `UNKNOWN`](bugs/attempt-across-a-mending.md)
- [Writes behind a failed one were applied](bugs/behind-failed-write.md)
- [Bulk loads of small commands on shared keys wait, and are refused in part](bugs/bulk-loads-wait-for-the-reserve.md)
- [On busy processors p99 is over 50 ms, and the full fleet has not carried its rate](bugs/busy-processors.md)
- [A cell that starts on fast clocks deletes live keys](bugs/cell-starts-on-fast-clocks.md)
- [`cjson.encode` gives another text than Valkey and release `16adb7a`](bugs/cjson-text-changes.md)
- [A clean stop, a reboot and one lost voter need `recover`](bugs/clean-stop-then-loss.md)
- [A survivor that was cut off says falsely that no saved write is missing](bugs/cut-off-voter-vouches.md)
- [Django starts an empty session when a read fails](bugs/django-blank-cart.md)
- [A hash's expired fields made reads slow](bugs/expired-fields-cost.md)
- [Expired fields kept a hash full](bugs/expired-fields-fill-a-hash.md)
- [A failed `WATCH` aborts the next caller's transaction](bugs/failed-watch-in-a-pool.md)
- [A filled node that has been replaced keeps its files](bugs/filled-node-keeps-its-files.md)
- [Disks that drop synced data, or a clone with its memory, lose writes unnoticed](bugs/forgotten-by-every-disk.md)
- [A closed connection's writes overwrote later ones](bugs/hidden-close.md)
- [A starved leader of a hot shard called itself slow in a dip of its traffic](bugs/hot-leader-called-slow.md)
- [Behind hundreds of gateways, transactions on two hot keys collapse to zero](bugs/hot-transactions-many-gateways.md)
- [A reboot of the last old node closed an upgrade's way back](bugs/last-old-node-away.md)
- [A wave that was taken for a shutdown lost a cell's data](bugs/last-voter-not-parked.md)
- [A write that was given up overwrote one that another gateway confirmed](bugs/late-write-other-gateway.md)
- [A learner that had its copy was dropped and added again](bugs/learner-added-again.md)
- [Under an overload of large writes, not every move ends within the notice](bugs/moves-miss-notice.md)
- [A notice that came while most clocks were back was acted on late](bugs/notice-while-clocks-are-back.md)
- [One clock that was left ahead after a mended jump ruled for ten minutes](bugs/one-clock-left-ahead.md)
- [One full machine refuses growing writes on all its shards](bugs/one-full-machine.md)
- [`DEL` fails while another program keeps filling the disks](bugs/others-keep-filling.md)
- [A write that was given up while it waited at its leader overwrote a later one](bugs/overtaken-while-waiting.md)
- [One more fault stops a parked shard](bugs/parked-then-one-fault.md)
- [A password that worked alone was refused beside another](bugs/password-beside-another.md)
- [phpredis turns errors into ordinary answers](bugs/phpredis-hides-errors.md)
- [Many steps on a large collection across tags took a round for each row](bugs/pops-across-tags.md)
- [After `recover`, a majority that was only cut off confirms writes that vanish](bugs/recover-cut-off-majority.md)
- [A write that a library sends again applies twice](bugs/resent-write-applies-twice.md)
- [A restart of a node whose disk another program filled stops all new keys](bugs/restart-of-a-filled-node.md)
- [A script across tags is refused while one of its shards' times is ahead](bugs/script-between-shard-times.md)
- [Keys expire late after half of a cell is lost and the rest restart](bugs/shrunk-cell-expires-late.md)
- [`SIGTERM` from a loop left shards that needed every last machine](bugs/shutdown-in-a-loop.md)
- [A clean shutdown of every machine left all shards down](bugs/shutdown-of-all.md)
- [Slow commands in a pipeline were taken for stalls](bugs/slow-commands-taken-for-stalls.md)
- [A shard was lost in a wave while its only staying voter was fetching a copy](bugs/staying-voter-still-fetching.md)
- [ioredis lost a `WATCH`, tore a `MULTI` or stayed with the successor at a gateway's restart](bugs/successor-ioredis.md)
- [After a start on fast clocks, a script's `TIME` is ahead](bugs/time-after-a-fast-start.md)
- [A long title in a password file is a password](bugs/title-is-a-password.md)
- [In a saturated cell some writes outlast their hold](bugs/unknown-under-overload.md)
- [One filled disk made its pool want hundreds of machines](bugs/wanted-after-a-filled-disk.md)
- [Pipelines and transactions outlasted the hold, so clients counted twice](bugs/writes-outlast-hold.md)

## Fixed bugs

- [`test/ablation/build` failed](bugs/ablation-build.md)
- [A leader took a write after its `UNKNOWN`, when its time and the gateway's differed](bugs/attempt-outlasts-its-hold.md)
- [A large range could not be removed](bugs/backlog-removal.md)
- [A backup said that the planner knew of no replica, when it had not answered](bugs/backup-blames-planner.md)
- [A backup held a whole list in memory](bugs/backup-holds-a-list.md)
- [A backup gave up on shards that served](bugs/backup-patience.md)
- [A bad block deleted a voter while its standby idled](bugs/bad-block-beside-standby.md)
- [With a different bad block in each replica, two were deleted and a notice lost the shard](bugs/bad-block-everywhere.md)
- [On a deep shared connection, bans began anew by themselves](bugs/ban-begins-anew.md)
- [A client whose command filled its packets was refused for good](bugs/ban-on-a-full-packet.md)
- [Brief blips a minute apart emptied a sound machine](bugs/blips-empty-a-machine.md)
- [A brief shortage at a merge ended the node with "a table is corrupt"](bugs/brief-shortage-exits.md)
- [A busy cell collapsed, and stayed down](bugs/busy-cell-collapses.md)
- [With large rows written in many shards, some were neither moved nor parked](bugs/busy-shards-not-parked.md)
- [Voters that fell behind caught up slowly](bugs/catch-up-tail.md)
- [A cell crept up on a jump of its clocks several times as fast as promised](bugs/ceilings-creep-together.md)
- [The simulation's check of expiry omitted the 50 ms that the manual allows](bugs/check-omits-a-believed-clock.md)
- [The simulation's check of reach omitted a documented exception](bugs/check-omits-an-exception.md)
- [The simulation expected a leader of a shard that rightly waited](bugs/checker-and-unwritten-shards.md)
- [Large writes that contended for keys stopped the sweep](bugs/claims-starve-the-sweep.md)
- [Many `CLIENT LIST`s kept new clients waiting](bugs/client-list-holds-up.md)
- [Clocks that went back and were mended ended lifetimes early](bugs/clocks-back-then-mended.md)
- [Clocks that jumped ahead together deleted live keys](bugs/clocks-jump-together.md)
- [`EVALSHA` waited 4 s for another shard](bugs/cold-script-waits.md)
- [`import --from` dropped white space beside a comma in a file's name](bugs/comma-in-file-name.md)
- [A transaction that committed as its shard parked kept its locks](bugs/commit-as-a-shard-parks.md)
- [A copy from a busy leader missed its deadline](bugs/copy-from-busy-leader.md)
- [A planner in a crash loop replaced no lost machine](bugs/crash-looping-planner.md)
- [In databases 1 to 15, a long script held up its shard's new keys](bugs/database-convoy.md)
- [One wrong clock kept shards from parking](bugs/dated-notice-on-a-wrong-clock.md)
- [Dead machines counted as clocks, so locks lasted too long](bugs/dead-count-as-clocks.md)
- [After a mended jump of the clocks, a write landed after its `UNKNOWN`](bugs/deadline-dated-ahead.md)
- [A machine that died as congestion ended was found seconds late](bugs/death-as-congestion-ends.md)
- [A node whose directory was deleted confirmed writes](bugs/directory-deleted.md)
- [A disk that hung briefly had its machine copied](bugs/disk-hiccup.md)
- [`spotkv-disk` formatted a disk of another model](bugs/disk-of-another-model.md)
- [Overwrites or a bulk load filled every disk for good](bugs/disks-filled-for-good.md)
- [The documents contradicted each other in 15 places](bugs/documents-contradict.md)
- [A drain called a machine empty that held another history's copies](bugs/drain-misses-kept-copies.md)
- [A draw from a large set or hash across tags fetched most of it](bugs/draws-across-tags.md)
- [A script across tags was never served while other fields of its hash expired](bugs/expiring-fields-across-tags.md)
- [A write never ended while its hash's fields kept expiring](bugs/expiring-fields-starve.md)
- [Failed reads at a start deleted a node's data, and one bad sector set all of it aside](bugs/failed-reads-at-a-start.md)
- [The retry of a failed `WATCH` ended in `EXECABORT`](bugs/failed-watch-outlives-retry.md)
- [False alarms about its disk delayed a slow machine's verdict on its network](bugs/false-alarms-delay-slow.md)
- [A fence held up reads of other tags, and its own reads were slow to fail](bugs/fence-too-wide.md)
- [Fenced machines that returned served old values and confirmed writes that vanished](bugs/fenced-cell-returns.md)
- [A fenced machine whose seed was dead never joined again](bugs/fenced-stranded.md)
- [recover said falsely that no saved write was missing](bugs/fenced-voter-vouches.md)
- [A flapping machine got its leaders back each time](bugs/flapping-machine.md)
- [`INCRBYFLOAT` read other numerals than Valkey, and a script could call `UNWATCH`](bugs/float-increments.md)
- [A restore did not notice a flush that was given up, or had begun before it](bugs/flush-cut-short.md)
- [A faultless upgrade refused MGET and DEL when the format rose](bugs/format-rise-refuses.md)
- [A log that was damaged while the node was empty dropped all later writes](bugs/gap-on-empty-node.md)
- [Commands across tags took a gateway to three times its memory](bugs/gateway-holds-images.md)
- [`SCAN` and `DBSIZE` took a gateway past its memory](bugs/gateway-own-replies.md)
- [Go client: a cancelled write overwrote a later one](bugs/go-client-cancel.md)
- [Go client: abandoned reads blocked every shard, and the longest hold overflowed](bugs/go-client-hold.md)
- [A script that read 500 bytes was refused as over 12 MiB](bugs/guess-fills-the-image.md)
- [A script was refused for reading two tags of one shard in turn](bugs/guess-forgets-a-tag.md)
- [Rows that a script never read still had it refused as over 12 MiB](bugs/guess-in-one-shard.md)
- [A write that lost two nodes in turn got `UNKNOWN` before its deadline](bugs/harmful-unknown-early.md)
- [Short of memory, a gateway started writes whose close was hidden](bugs/hidden-close-without-memory.md)
- [A busy shard never got its standby back](bugs/hot-standby.md)
- [Transactions on two hot keys collapsed to zero under a small overload](bugs/hot-transactions-collapse.md)
- [A shard had no leader, though a voter reached a majority](bugs/hub-with-short-log.md)
- [A replica's AOF base was imported as whole](bugs/import-replica-base.md)
- [One SINTER took a majority of nodes past their memory](bugs/intersection-memory.md)
- [An intersection with a large set of another shard was never served](bugs/intersection-of-a-large-set.md)
- [A brief jump of the clocks withdrew a notice for good](bugs/jump-ends-a-notice.md)
- [A large command beside a long script took a small node past its memory](bugs/large-beside-script.md)
- [One large write on thin links stopped its shard for minutes](bugs/large-write-stops-shard.md)
- [A delayed drain undid its cancel](bugs/late-drain-undoes-cancel.md)
- [A leader whose time trailed did not park before a deadline](bugs/late-notice-deadline.md)
- [After a mended jump a gateway dated its writes ahead for good](bugs/lead-outlasts-a-jump.md)
- [The leader of a busy shard never handed over](bugs/leader-never-hands-over.md)
- [A lost or stuck reader of the log stopped a cell](bugs/log-reader-gone.md)
- [After one long wait, no node could start again](bugs/long-hold-stops-restart.md)
- [A long pipeline hung for 31 s, and was cut](bugs/long-pipeline.md)
- [Lookups of long members took a script past its limit](bugs/lookups-of-long-members.md)
- [A transaction across tags was refused if it touched 130 members and then read the collection](bugs/lookups-then-a-scan.md)
- [No log told of a notice, a loss or a drain](bugs/losses-unlogged.md)
- [A damaged end of the manifest brought back an older replica, which voted](bugs/manifest-forgets-install.md)
- [A pattern or key that is not UTF-8 was misread](bugs/match-binary-pattern.md)
- [An MGET across shards gave nil for a key that existed](bugs/mget-misses-a-deletion.md)
- [Plain MGETs took locks and failed, if anybody deleted other keys](bugs/mget-takes-locks.md)
- [Rails kept stale values](bugs/mset-across-tags.md)
- [New parents of the data directory were not synced](bugs/new-parents-unsynced.md)
- [A new planner let a shard with two histories serve old values](bugs/new-planner-ends-a-halt.md)
- [A new planner let `trust-clocks` through just after a step back](bugs/new-planner-trusts-a-step-back.md)
- [A new machine expired no key for its first 2 s](bugs/newcomer-expires-nothing.md)
- [A node's memory passed its bound in three ways](bugs/node-memory-kept.md)
- [A slow metadata service hid notices, and a doomed machine forgot its own](bugs/notices-missed-or-forgotten.md)
- [The second release's backup tore transactions, and exited 0](bugs/old-backup-tears.md)
- [An old node that started for a moment deleted every standby](bugs/old-node-deletes-standbys.md)
- [An error on one of AWS's items hid the others](bugs/one-aws-item-hides-others.md)
- [A long script that outlasted one key held up short requests of other tags](bugs/one-expiry-holds-shard.md)
- [One clock that was fast at a start let a later jump delete live keys](bugs/one-fast-clock-voids-ceiling.md)
- [One pop across tags fetched the whole sorted set](bugs/one-pop-fetches-all.md)
- [A secret that only one side refused was never named](bugs/one-sided-secret.md)
- [`DEL` failed when another program had filled the disks](bugs/others-fill-every-disk.md)
- [In an outage the machines with the last copies were shown as empty](bugs/outage-looks-empty.md)
- [An export or a backup replaced another](bugs/output-overwritten.md)
- [An overloaded shard was not parked](bugs/overload-not-parked.md)
- [A parked shard refused reads of a key that had once got `UNKNOWN`](bugs/parked-fenced-read.md)
- [A parked home left other shards' keys locked](bugs/parked-home-keeps-locks.md)
- [A shard came to depend on a machine that had just died](bugs/parks-on-a-dead-machine.md)
- [A change of leaders doubled the life of a dead gateway's locks](bugs/patience-begins-again.md)
- [A worker found an id before its order](bugs/pipeline-out-of-order.md)
- [One cut link to the planner ended repair](bugs/planner-link-cut.md)
- [`precheck` ignored `SIGINT` and `SIGTERM`](bugs/precheck-ignores-signals.md)
- [Probes of the disk made an emptied node's log grow](bugs/probes-grow-the-log.md)
- [Promotions crowded a zone or a family](bugs/promotion-crowds.md)
- [A range of few, long members could not be removed](bugs/range-of-long-members.md)
- [Reads of many small collections across tags always timed out](bugs/reads-of-many-collections.md)
- [A second graceful reboot left a parked shard to `recover`](bugs/reboot-twice-parked.md)
- [`recover` deleted the only copy of the latest writes for a bad block](bugs/recover-drops-latest-copy.md)
- [After a cell's loss, recover fenced only eight machines, and machines were wanted in a nameless pool](bugs/recover-fences-eight.md)
- [`recover` fenced the machines that it told the operator to bring back](bugs/recover-fences-sound-copies.md)
- [A shard rebuilt from a copy with a bad block stayed down](bugs/recover-from-bad-block.md)
- [recover beside twins took the short log](bugs/recover-sees-one-twin.md)
- [`recover` deleted a shard's last copies for one bad block each](bugs/recover-wipes-damaged.md)
- [redis-py applied a transaction twice at the settings of the manual](bugs/redis-py-transaction-twice.md)
- [A gateway refused a write to a shard that had been rebuilt](bugs/refused-by-an-old-route.md)
- [A prompt replacement joined the wrong cell](bugs/replacement-in-wrong-cell.md)
- [Three fast clocks of eight expired a key early](bugs/restart-after-growth.md)
- [A restore of over seven days ended by saying that the cluster was flushed](bugs/restore-outlasts-seals.md)
- [`backup --resume` passed off an older backup, or kept a short file](bugs/resume-trusts-the-place.md)
- [A removed password went on working, and guesses were not slowed](bugs/revoked-password.md)
- [A few thousand small changes were refused as 24 MiB written](bugs/rewrites-count-as-written.md)
- [A deleted secret went on reading data](bugs/rotated-secret-copy.md)
- [No backup could be written to an S3 directory bucket](bugs/s3-directory-bucket.md)
- [No backup or restore worked with an HTTPS server that prefers HTTP/2](bugs/s3-http2.md)
- [A shard's file of over 5 GB could not go to S3](bugs/s3-large-file.md)
- [One passing failure of an S3 server ended a backup](bugs/s3-more-trouble.md)
- [`--s3-machine-role` failed if the metadata service took 0.6 s](bugs/s3-slow-metadata.md)
- [A full machine refused overwrites of the same size](bugs/same-size-refused.md)
- [One SCAN of an empty database asked every shard](bugs/scan-empty-database.md)
- [`SCAN` failed at one large hash tag](bugs/scan-large-tag.md)
- [Ordinary scripts on keys of two shards never ended](bugs/script-across-shards-never-ends.md)
- [Scripts in the same millisecond drew the same random numbers](bugs/script-random-repeats.md)
- [A script on two shards got a TIME that another script had](bugs/script-time-across-shards.md)
- [A script's `TIME` could repeat after a change of leader](bugs/script-time-repeats.md)
- [Locks that ended some seconds after a script's `TIME` vanished when the clocks were mended](bugs/script-time-while-clocks-back.md)
- [The scrub took away a backup's pace](bugs/scrub-stalls-backups.md)
- [A second run with `overwrite` missed keys that were changed during the first](bugs/second-run-misses-changes.md)
- [A second run of a restore overlooked a large hash](bugs/second-run-overlooks-a-hash.md)
- [A restore or import that was run again revived deleted keys](bugs/second-run-revives-keys.md)
- [A second run with another `--existing` undid writes, or ended half done](bugs/second-run-under-another-rule.md)
- [A secret in a pipe gave misleading advice, or a long wait](bugs/secret-in-a-pipe.md)
- [A seed said that the sweep held up a writer](bugs/seed-churn-of-another-type.md)
- [The simulation expected room on a disk that it had made too small](bugs/seed-disk-full-from-the-start.md)
- [The simulation expected a leader after a blackout and a lost replica](bugs/seed-image-before-a-replica.md)
- [A seed said that a large value was sent again](bugs/seed-large-value-detour.md)
- [The simulation called a shard lost that was serving](bugs/seed-serving-shard-called-lost.md)
- [The simulation expected a write to be served just after a recovery](bugs/seed-write-just-after-a-recovery.md)
- [Given seeds of two clusters, a program took whichever answered first](bugs/seeds-of-two-clusters.md)
- [Commands of many short words took a gateway past its memory](bugs/short-words.md)
- [A zero in a script had the wrong sign](bugs/sign-of-zero.md)
- [`SIGTERM` near a notice's deadline was withdrawn with the notice](bugs/sigterm-after-a-notice.md)
- [In an outage the silent machines were shown as empty](bugs/silent-machines-look-empty.md)
- [One silent name server stopped joins and repairs](bugs/silent-name-server.md)
- [Deep pipelines crawled for up to 15 s after a stall](bugs/slow-after-stall.md)
- [A few slow clients made a gateway refuse the others](bugs/slow-clients.md)
- [In a slow drought no standby was rebuilt](bugs/slow-drought.md)
- [A gateway took a minute to stop](bugs/slow-gateway-stop.md)
- [A slow prepare kept a sound shard's key locked for a whole hold](bugs/slow-prepare-keeps-lock.md)
- [Cold reads or the sweep made sound machines ailing](bugs/slow-work-taken-for-a-hung-disk.md)
- [`SLOWLOG` showed other clients' values](bugs/slowlog-shows-values.md)
- [One stale seed made recover roll back a healthy cluster](bugs/stale-seed-recover.md)
- [A machine that was off during the upgrade lowered the format](bugs/stale-table-stops-transactions.md)
- [Building a standby filled the voters' disks](bugs/standby-fills-disk.md)
- [A standby in a lost voter's pool kept its shard on four voters](bugs/standby-in-a-lost-voters-pool.md)
- [A half-built standby started again when it was called up](bugs/standby-starts-again.md)
- [A machine that missed `standbys on` or `off` undid it](bugs/standbys-undone.md)
- [A script across tags that took one step on each of many collections was never served](bugs/step-on-each-of-many.md)
- [`SIGUSR1` to all at once left some nodes without a stop record](bugs/stop-at-once-leaves-no-record.md)
- [A stopping gateway answered `UNKNOWN` while a leader could still take the write](bugs/stopping-gateway-unknown-early.md)
- [node-redis lost a `WATCH`, tore a `MULTI` or changed database at a move](bugs/successor-node-redis.md)
- [One full or hung disk blocked recover](bugs/survivor-disk-blocks-recover.md)
- [The sweep forgot an expiry if its time stepped back](bugs/sweep-forgets-an-expiry.md)
- [Frequent elections kept the sweep from the end of a large tag](bugs/sweep-restarts-in-a-tag.md)
- [`INCRBYFLOAT` differed from Valkey at the ends of its range](bugs/tiny-increments.md)
- [`bench` and `traffic` could not use a gateway with TLS](bugs/tools-over-tls.md)
- [A trace's `PREEMPTED` counted as stopped](bugs/trace-words.md)
- [A transfer of leadership stalled its shard in three ways](bugs/transfer-stalls.md)
- [A twin gave way on stale knowledge](bugs/twin-stale-knowledge.md)
- [Beside a twin, a parked shard's copies applied different entries](bugs/twin-votes-in-a-parked-shard.md)
- [A shard with two histories still lost the live one](bugs/two-histories-lose-one.md)
- [Two inits founded two clusters, and init exited before anything was stored](bugs/two-inits.md)
- [Two restores spliced a collection, hid a flush from each other, or shared an empty cluster](bugs/two-jobs-at-once.md)
- [Two old disks outvoted the good one after 65 s](bugs/two-old-disks.md)
- [The tests of datagrams failed by chance](bugs/udp-port-taken-in-tests.md)
- [A restore took a failed, torn backup for whole](bugs/unconfirmed-backup-restores.md)
- [A backup replaced the last copy of a shard](bugs/undecided-copy-replaced.md)
- [A malformed RESTORE, or tiny scores, froze nodes](bugs/unmetered-parsing.md)
- [A wrong --advertise blinded the status, which advised recover](bugs/unreachable-planner.md)
- [A standby that its leader could not reach was called up](bugs/unreachable-standby.md)
- [Sound nodes were unready after a large drain](bugs/unready-after-a-drain.md)
- [The manual's restart loop failed with its own AWS settings](bugs/wait-by-host.md)
- [`wait --machine` succeeded for a node that kept crashing](bugs/wait-misses-restarts.md)
- [`WATCH` of many absent keys took seconds](bugs/watch-many.md)
- [`EXEC` ran though its commands found a watched key expired](bugs/watched-key-expires-in-exec.md)
- [An overload of transactions collapsed a cell to zero, even if no two shared a key](bugs/wide-transactions-collapse.md)
- [A write over many keys never ended while others wrote to some of them](bugs/wide-write-starves.md)
- [Connections without a password stopped those with one](bugs/without-password.md)
- [`INCRBYFLOAT` took `0e99999999999999999999ab` for zero](bugs/zero-with-a-tail.md)
- [After a zone's loss, prompt replacements all missed one cell](bugs/zone-replaced-in-wrong-cells.md)
