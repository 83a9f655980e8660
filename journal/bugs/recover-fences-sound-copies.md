# `recover` fenced the machines that it told the operator to bring back

**Found by** a model's reading of the code, and then shown on real processes.

**How it showed.** The only survivor had a bad block in one of four shards. `recover` rebuilt three, left that one down, and advised bringing back a machine with a sound copy. All four came back, and set their data aside. 97 of 400 keys stayed unreadable.

**Cause.** A fence is of a whole machine, and was left out only if the cell had nothing else to rebuild.

**Fix.** If the fence would take in a member of a shard that is left down, the command changes nothing in that cell, and says so. `--leave-damaged` lets it go on (`admin/recover.go`).

**What else was tried.** Nothing. A shard that is rebuilt without the fence could get two histories.

**Cost.** The cell's other lost shards wait for a second command. Damage that shows only after the fence holds nothing back.

**Test.** `TestRecoverBesideABadBlock` in `internal/ops/admin`, and `test/faults/recover/recover_fences_sound_copies.py`.
