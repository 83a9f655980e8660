# An error on one of AWS's items hid the others

**Found by** a model-made review of the connectors.

**How it showed.** With a mock that answers 500 for the lifecycle state, a rebalance recommendation was never seen, and a withdrawn spot notice stayed. A 500 for the scheduled events hid the recommendation too, and one for the spot notice hid an Auto Scaling group's removal of the machine.

**Cause.** A poll ended at its first error.

**Fix.** After an error with a status it goes on to the other items, and keeps what the failed one last said.

**What else was considered.** Going on after a timeout as well. Each would put off the next look for a spot notice by 2 s, so an item that hangs still hides the later ones.

**Cost.** A service that fails every item is asked for all four in each poll, as a sound one is.

**Test.** `TestAnErrorOnOneAWSItemHidesNoOther`.
