# Tests of following that were changed

| Test | Change | Why it is as strict |
|---|---|---|
| `follow_sources.py`, `lossy_failover` | After the old master's death, a follower that names only it must stop. One that names the new master must then match, as before | The old form required the follower to take a replica that had left a live master. That is the bug of `follow_takes_a_stranger.py`, and nothing tells the two apart. Every earlier assertion stays |
| The plant "any server passes for the plan's" | Moved to `succession.go` | The same test catches it. Its fake servers now have a `run_id`, as real ones do |
| `TestMovingSlotsAreNamed` | The open slot's error comes from `serves` | The same text is required |
| `follower_counts_as_a_replica.py` | The follower must first refuse the guarded source. The script then does what the message says: it passes the flag, and raises the setting by one | The fault and the verdict are the same. A follower that starts unasked now fails it at once |
| `TestACutOverNeverOpensAHalfMadeCopy` | It decides by a turn, and calls `CutOver`, since `takeOver` is gone | The same errors and replies are required |
| `fakeMaster` | It serves several connections at once, has an empty keyspace, and a `min-replicas-max-lag` | A resumed cut-over now asks for those. No assertion changed |
| The plant "a gateway may end a follow", and calls of `shut` | A longer text to match, and parts in place of their number | The same edit and assertions |
| `import_beside_a_resharding.py` | The import must first refuse for want of `--keys`, and is then given the source's count | Otherwise that refusal alone would pass it. The control must now import |
| `import_wrong_values.py`, `shared` | It passes `--keys 0` | So only the shared key can be the reason for a refusal, as before |
