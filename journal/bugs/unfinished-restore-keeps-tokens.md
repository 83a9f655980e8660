# Tokens outlasted their keys after an unfinished restore or an overwriting import

**Found by** a model tester, who tried the [fix for tokens in restores](restore-parts-tokens-from-keys.md) on real processes. `92107043` has it too.

**How it showed.** A resent `ONCE` was confirmed though its key lacked it: after an interrupted `overwrite`, after a restore that was resumed with `keep`, and after `import --existing overwrite`.

**Cause.** The cluster's tokens were put in doubt only after the last key was written, and by no import. A backup's got their replies before their keys were known to be the backup's.
`keep` could also revive a key that an order had deleted, and `--hashes` spared the tokens of other shards, whose orders may have changed its keys.

**Fix.** The rule now holds at every moment, so a kill changes nothing.

- A shard takes a job's keys only under a lease of a minute, and records new tokens in doubt until the job lifts it, or for four. `command/lease.go` says why that covers keys in other shards.
- A job takes the lease everywhere, puts all tokens in doubt, and then writes. If the lease lapses, it does both again.
- A backup's tokens come before any key, with their replies withheld. A last pass gives those back if the shards say that no key was there first.
- Below format 7 none of that can be done, so the job refuses. At format 7 the shards refuse older programs.

**What else was considered.** Doubting before and after the writes leaves out the tokens in between, if the job is killed. A mark without a term would cost a cluster its replies for good after one kill.

**Cost.** A repeat that crosses any job which writes a key gets `TOKENUSED`. Each job makes four small writes to each shard, one more every 15 s, and walks all keys once, or twice if it brings tokens.
Files with tokens are read once more. Every shard must take writes, even with `--hashes`. Each `ONCE` reads one more row. None of that was timed.

**Test.** `internal/ops/backup/tokens_test.go` repeats orders before each request of a job, and kills one at each. `TestEveryKindOfOrderDuringARestoreLeavesItsTokenInDoubt` has transactions and splits. `unfinished_restore_keeps_tokens.py`.
