# A restore made a worker lose its job

**Found by** a model tester, on real processes of `0165adb7`, in 5 runs of 5.

**How it showed.** A worker's `BLPOP` met a stall of 4 s while a restore of other keys ran, or within four minutes after one was killed. The job was popped, and the worker got `TOKENUSED`, though it had never sent `ONCE`.

**Cause.** A gateway repeats a worker's write under a hidden token. A restore put every token in doubt, those too.

**Fix.** A hidden token is never in doubt. Doubt protects a client that repeats a request later, and would take the old reply to mean that the change is there now.
A hidden token's client is still waiting for its first reply. So its request counts as having run just before the restore's write, which any write that overlaps a restore may do.

The report named three places, and there were two more. Hidden tokens that come out of a backup were withheld. And a transaction's second record, which has the place of its `ONCE`, is named by a digest that loses the hidden prefix.
A gateway always puts its `ONCE` last, so it now gets no such record.

**What else was considered.** The gateway could turn `TOKENUSED` into `UNKNOWN`, as 0.8 said. That is honest, and still loses the job. Sparing the tags that `--match` leaves out would help only a restore with a pattern, and a token does not name its keys.

**Test.** `TestNoJobTakesAWorkersReply` repeats hidden tokens before each request of a restore and an import. `TestAWorkersTokenComesOutOfABackupWithItsReply`, and `restore_takes_a_workers_job.py`.

## A stalled run made its rerun vouch for a kept key

The same tester guessed this by reading, and it is real. A run that found the cluster empty stalled before its first lease, which also said "this job is alone". A client created one of the backup's keys, and a rerun of the same job kept it.
The late step then marked the job as alone, and the rerun gave the backup's tokens their replies, though a change was missing.

My first test woke the stalled run at one chosen moment, and passed. Waking it before each of the rerun's requests in turn failed at three.

**Fix.** To be alone is now a renewal, which a shard refuses without a lease in force. It comes after the run has checked that it is the latest, and a later run ends its leases before it writes.
That is one more round over the shards. Remembering each job that has kept a key would have needed a list with lifetimes of its own.
A restore by 0.9's program into newer nodes is refused that step, and goes on with its tokens in doubt.

**Test.** `TestAStalledRunDoesNotMakeItsRerunVouchForAKeptKey`.
