# A script of 100 ms deposed healthy leaders

**Found by** a model tester of the guards.

**How it showed.** On a quiet cluster ten such scripts caused 7 to 11 takeovers, and some ran on three nodes (`slow_script_deposes_leader`). The replies were right.

**Cause.** A quiet node has one of Go's processors. The event loop asked for more and handed the script to a worker, which then ran ahead of the goroutine that was to get them.
So the leader missed the roll call. A script of over half a second could also have lost its second processor midway, since the request for one lapsed.

**Fix.** The worker itself gets the processors before it begins, and the process keeps them until the job ends (`threads.Beside`). Other long work waits for them too.

**Cost.** Such a job may wait for a garbage collection to end.

**Test.** `TestLongWorkBeginsOnlyOnManyProcessors`. The script had 0 or 1 takeovers in each of eight runs, against 7 to 11 in seven. Those that remain are not the governor's: with `--fixed-processors` six runs had 0 to 2. They are not traced.
