# `spotkv-disk` formatted a disk of another model

**Found by** a model-made test of clients and connectors, with imitations of the disk tools.

**How it showed.** With `DISK_MODEL=nvme_card`, a blank disk of the model `nvme_card-pd` was formatted and used, and the local SSD was not (`test/faults/operating/disk_model.py`).

**Cause.** The model was looked for as a substring of the whole line of `lsblk`, the device's name included.

**Fix.** It must be whole words of the `MODEL` column.

**What else was considered.** Comparing the whole column would stop machines whose setting is only `Instance Storage`. Preferring an exact match, and else a substring, would still take the wrong disk on a machine without a local one.

**Cost.** A setting that ends inside a word finds no disk at the next boot with a blank one, and the message says so. The changelog has the step.

**Test.** `TestOnlyABlankLocalDiskIsFormatted`.
