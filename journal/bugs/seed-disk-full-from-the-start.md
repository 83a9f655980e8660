# The simulation expected room on a disk that it had made too small

**Found by** the simulation: seed 4100012884, at `3913ea9`.

**How it showed.** "Writes stay refused after deletes", for two minutes.

**Cause.** The story's. It leaves each disk 96 KiB beyond its reserve, and an earlier story had left a replica of 98 KiB. A node keeps room to compact its largest replica, so all were rightly full before the story's first write, and after its deletes.

**Fix.** Where a disk already holds over half that much, the story adds the room for compacting it.

**What else was tried.** Nothing.

**Cost.** None to the product.

**Test.** That seed, which fails before the change and passes after it. No directed test was added.
