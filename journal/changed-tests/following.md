# Tests of following that were changed

| Test | Change | Why it is as strict |
|---|---|---|
| `follow_sources.py`, `lossy_failover` | After the old master's death, a follower that names only it must stop. One that names the new master must then match, as before | The old form required the follower to take a replica that had left a live master. That is the bug of `follow_takes_a_stranger.py`, and nothing tells the two apart. Every earlier assertion stays |
| The plant "any server passes for the plan's" | Moved to `succession.go` | The same test catches it. Its fake servers now have a `run_id`, as real ones do |
| `TestMovingSlotsAreNamed` | The open slot's error comes from `serves` | The same text is required |
