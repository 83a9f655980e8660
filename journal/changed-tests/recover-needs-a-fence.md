# Tests that run `recover`

It now [refuses without a fence or the operator's word](../bugs/recover-without-a-fence.md), which would stop these tests before what they check.

- `Fleet.spotkv` in `test/faults/lib.py`, `TestRecover` in `test/audit` and the tests of `ops/admin` give that word. No assertion changed. `recover_cut_off_majority.py` does not give it, and is no longer a term.
- `cut_off_voter_vouches.py` first requires the refusal, and then gives the word.
- `restore_after_recover_revives.py` restores with the flags that `recover` prints, as the manual now says. It also requires the recreated shards' keys.
- The mock nodes of `ops/admin` now report no replicas once their planner counts none, since `drain` asks them.
