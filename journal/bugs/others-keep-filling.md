# `DEL` fails while another program keeps filling the disks (open)

**Found by** the work on [disks that another program has filled](others-fill-every-disk.md).

**How it showed.** A program took every free byte of five disks, and tried again every 5 ms. After 1,400 keys `DEL` got `NOTAPPLIED`.

**Cause.** The reserve that a node gives up is free for anybody, and so is whatever a merge frees. By the code, the same outage follows if a disk with under 512 MiB of rows is filled within a second, before the node has taken its reserve,
or if the deletes use the reserve up before a merge fits, as with replicas of over 64 MiB.

**Fix.** None. The store would have to write its log and tables into files that it owns already, and never give space back.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `test/faults/space/others_keep_filling.py`, which is expected to fail.
