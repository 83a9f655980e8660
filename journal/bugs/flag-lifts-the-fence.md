# A flag of the source's service lifts the fence at a restart (open)

**Found by** a model tester, on real processes.

**How it showed.** The source had a lasting file of settings, and `--min-replicas-to-write 0` on its command line. The cut-over exited with 0. After a restart, both sides took writes.

**Cause.** A successful `CONFIG REWRITE` is taken for proof that the fence lasts, but flags override the file.

**Fix.** None is possible from a client. A restarted server is made of its flags, its file of settings and its data. No command changes the flags, or whatever makes the file, and nothing in the data refuses writes.
Nor can the cut-over tell which servers will forget: one with the flag `--min-replicas-to-write 0` and one without answer alike until they restart. So it now ends by saying that the source must be switched off, which is no fix.

**What else was weighed.** A second fence by `REPLICAOF` or the users' rights would outlast this flag, but no new file, and changes more of the source than was asked. To demand `--retired` for every server would pass this check, and leave the server taking writes.

**Test.** `test/faults/imports/flag_lifts_the_fence.py`, an expected failure.
