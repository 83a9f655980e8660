# A wave with notice lost a cell's shards beside idle machines

**Found by.** A model-made test of growth ([the review](../growth-review.md)).

**How it showed.** Three machines in three pools began a second cell. The first cell then got 30 s of notice, and all its 13 shards were lost. With no added cell, none was.
The same befell an open cell's shards if the other was left with three pools (test/faults/waves/notice_beside_a_small_cell.py, also with `open`).
Beside a cell that was fit, 227 of 256 shards never left theirs (one run, on an overloaded machine).

**Cause.** Only an open cell with five pools offered machines. And each offer was good for one shard, which on six machines made three shards a second.

**Fix.** A cell in which no machine stays gives its shards to any in which one does. A cell that has only begun opens for that. A rescue uses an offer until the machine's window of copies is full.

**What else was considered.** Ranking cells by their pools, so that shards go wherever they can take writes. Two cells could then trade places in a wave. Between a cell that has a machine and one that has none, there is only one direction.

**What it left** is [fixed since](rescues-stop-at-the-border.md). Of 256 shards, all reached three machines in time in one run, and six in another. With the host's load at 340, 25 did not, and 39 of 274 did not reach six.

**Test.** `TestADoomedCellGivesItsShardsToOneThatHasOnlyBegun`, with a planted bug. The pace has no test of its own.
