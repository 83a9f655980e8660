# Messages that waited for their turn took ten times their memory

**Found by** a model tester, on real processes, on the way to 0.9. It came with [the order of a connection's messages](socket-io-loses-order.md).

**How it showed.** A subscriber's gateway stood still for 22 s, while one connection published 250,000 small messages on 1,000 channels. It then grew to 833 MB, where 0.8 took 131.
That is within `--memory-mb`, but only since nothing else used its share.

**Cause.** Each held message had a list of the reads that it waited for, with 16 bytes for each of up to 64 exchanges. None of that counted as unread.

**Fix.** A gateway numbers its reads across all exchanges, so one number and a word of bits stand for the list. A small held message takes 2.8 times what it counts for, where it took 11 times. The same run peaked at 305 MB, against 719, once each.

**What else was tried.** On paper, counting the lists. Subscribers would then be cut off after a tenth as many messages as in 0.8.

**Cost.** None. What is left over the count comes out of the memory for garbage, and is at most a tenth of the gateway's for plain channels.

**Test.** `TestHeldMessagesTakeAboutWhatTheyCountFor`, which failed before.
