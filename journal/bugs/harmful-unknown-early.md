# A write that lost two nodes in turn got `UNKNOWN` before its deadline

**Found by** a model-made test of a large command on a starved leader.

**How it showed.** `test/faults/transactions/large_command_unknown.py` got that `UNKNOWN` after 0.5 s. A node that was only slow could still take the write for 2 s, so it could overwrite a later write through another gateway. That overwrite was not seen on real processes.

**Cause.** The router failed a call as soon as a leader refused it as `Harmful`, though its earlier attempts were unanswered.

**Fix.** Such a write gets no further attempt, and its caller is told once its fence is saved, or else at the end of its hold.

**What else was tried.** Always waiting out the hold, which `TestARequestThatEndsLeadersStopsAtTwo` refused as too slow. The router's other early failures were read. They concern calls that cannot apply, the empty write of a fence, or a caller that has left or closed its client.

**Cost.** That `UNKNOWN` takes one more empty write, and at worst the write's whole hold.

**Test.** `TestAHarmfulWriteIsNotUnknownWhileItCanLand`.
