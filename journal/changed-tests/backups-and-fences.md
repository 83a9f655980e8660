# Backups and fences

- `unconfirmed_backup_restores.py` and `parked_home_locks.py` need a cell to park, and gave no verdict since founded cells rescue each other. In the first the other cell is now away from before the notice. In the second its machines are too small for the parked shards. Their verdicts are unchanged.
- `TestNoSwitchIsGivenAnAddressInPlaceOfAName` let a lost machine pass unfenced if a live one had its name and address. It now requires the operator's word for that one too.
- As its tester wrote it, `recover_drops_confirmed_transaction.py` counted only rebuilt and recreated shards as named. It counts the plan's new line too.
- As its tester wrote it, `restore_hashes_after_two_recoveries.py` needed a backup after the loss to exit with 0. That one may now be partial. The verdict is unchanged.
