# A copied folder of release 0.8 passed for the newest backup

**Found by** a model tester.

**How it showed.** `restore` took an old backup whose folder had been copied to a higher number, and `prune` counted it among the newest.

**Cause.** A folder's label has its number, but release 0.8 left the label empty.

**Fix.** Each backup claims the last whole one below it. A folder without a label is a stranger if a whole backup lies between it and the one that it claims, and began after it had ended.
A series in order has none between, so no clock decides there. `restore` then asks for a folder's name, and `prune` leaves the copy.

**Cost.** Two more listings and one more read for each such folder.

**Test.** `TestACopiedFolderWithoutALabelIsNotTakenForTheNewest`.
