# Backups and fences

- `unconfirmed_backup_restores.py` needs a cell to park, and gave no verdict since founded cells rescue each other. It now turns growth off, as `parked_home_locks.py` does. Its verdict is unchanged.
- `TestNoSwitchIsGivenAnAddressInPlaceOfAName` let a lost machine pass unfenced if a live one had its name and address. It now requires the operator's word for that one too.
