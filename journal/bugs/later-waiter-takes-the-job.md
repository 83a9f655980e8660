# In a stall, a later waiter on one list took the job

**Found by** a model tester, in its records of clients, and then on real processes.

**How it showed.** During a stall of 0.6 s one client blocked, a job was pushed, and a second client blocked. The second got the job, in 10 of 10 rounds.

**Cause.** A client had no place in the line while its first try was in flight. So the next saw nobody waiting, and sent a try of its own, which the shard ran behind the push.

**Fix.** A client on one tag claims the line before its first try. Later ones go behind it, and nobody is called until it has its reply or has sat down.
The test of a stall of 10 s then showed a second way. A client that has waited for 2 s looks at its key, to learn of a wrong type, and took a job that it found there. It now keeps its claim during that look, and leaves what it finds to the line once.
A tester found a third, in stalls that outlast a hold. The claim ended whenever the first client's kernel had not been heard for half a second, which is usual. It now ends only if that client's close may be hidden (`waiters_lose_their_order_in_a_cut`).

**What is left.** A command on several tags claims nothing, since another shard's stall would hold up the line. Nor does `XREADGROUP`, whose first try also makes its consumer.

**Cost.** Workers that pop one busy list through one gateway now mostly go through its line, which adds a read to their wait. A client that blocks on a key of the wrong type behind others gets its error after 4 s, where it was 2 s.

**Test.** `TestTheFirstWaiterGetsAJobThatComesDuringAStall` and `later_waiter_takes_the_job_in_a_stall`.
