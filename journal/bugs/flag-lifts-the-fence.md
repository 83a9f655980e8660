# A flag of the source's service lifted the fence at a restart

**Found by** a model tester, on real processes.

**How it showed.** The source had a lasting file of settings, and `--min-replicas-to-write 0` on its command line. The cut-over exited with 0. After a restart, both sides took writes.

**Cause.** A successful `CONFIG REWRITE` was taken for proof that the fence lasts, but flags override the file. A server with that flag and one without answer alike until they restart.

**Fix.** A second fence, in a setting that a master's flags do not have. Once the cluster is open, one `MULTI` makes each master the replica of port 0, saves the settings, and makes it a master again.
So the running server is as before, and the documented way back, which rewrites the file, lifts both fences. A server that restarts is a read-only replica with all its data.

| Other way | Why not |
|---|---|
| Leave the server a replica | Sentinel would fail over, and the way back would always need one more step |
| Take the users' rights to write away | It would serve a Redis cluster too. But after a restart nothing would tell what the rights were, and users in an ACL file are not in the settings |
| `maxmemory 1` | Charts set that by flags, and a flag for the eviction policy would then delete the data |
| Demand `--retired` for every server | It passes the check, and leaves the server taking writes |

**Cost.** After a restart the old master answers writes with `READONLY`, and the way back needs `REPLICAOF NO ONE`. Its replicas reconnect once.

**What is left.** A Redis cluster refuses `REPLICAOF`, and the cut-over then names the servers that have only the first fence. A cut-over that is killed just as it ends leaves only the first too.

**A server that keeps nothing cannot be fenced.** A restarted server is made of its program, its flags, its file and its data. Take a container with no volume, or one that saves nothing.
It gets all four afresh, and no command of a client changes what makes them. So it is the same server whatever a cut-over has done, and it takes writes, as it did before.
An independent model reader accepted that, and no more. A server whose settings are made anew may have a lasting ACL file, in which the users' rights to write could be taken away, also in a Redis cluster. That was not built, so both cases are open.

**Test.** `TestAFlagDoesNotLiftTheFenceAtARestart`, `flag_lifts_the_fence`. `TestOpenBugASourceWithNewSettingsTakesWritesAfterARestart` shows the rest.
