# The lone voter's plant has a story of its own

| Test | Change | Why |
|---|---|---|
| The plant "a lone voter that elects itself after a restart" | It moved from `TestMutants` to `TestRevivalMutants`. The edit and the check, "a key's history is not linearizable", are the same | 1,000 seeds no longer caught it by that check: a voter that has not heard its cell is now held back [by another rule](../bugs/old-disks-of-a-moved-shard.md) |
| `TestOldDisksReviveNoShard` | It has a new case, "parked on one", which catches the plant | The old disk says that all other machines were leaving, so that rule does not cover it |
