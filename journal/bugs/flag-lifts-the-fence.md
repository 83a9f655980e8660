# A flag of the source's service lifts the fence at a restart (open)

**Found by** a model tester, on real processes.

**How it showed.** The source had a lasting file of settings, and `--min-replicas-to-write 0` on its command line. The cut-over exited with 0. After a restart, both sides took writes.

**Cause.** A successful `CONFIG REWRITE` is taken for proof that the fence lasts, but flags override the file.

**Fix.** Not tried. No command is known by which a server tells its flags.

**Test.** `test/faults/flag_lifts_the_fence.py`, an expected failure.
