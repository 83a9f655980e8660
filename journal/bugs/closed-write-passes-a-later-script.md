# A closed connection's write overwrote a later script

**Found by** a model tester of [the fix that serves a half-closed pipeline](half-close-drops-writes.md). It was never released.

**How it showed.** A client sent `MSET` and closed. A script on another connection then set one of those keys without declaring it, and got `OK`. In 10 to 36 of 1,500 tries the key ended with the older value.

**Cause.** A half-closed connection's first write starts if nobody has used its tags since its end. Only declared tags counted as used, and the script minded only the fences that stood when it was read.

**Fix.** A script notes each tag that it comes to, and then looks for the fences of half-closed connections, however new. The connection marks its fence, and then looks for uses. So one of the two always finds the other.

To count every script as a use of all tags was weighed. Any gateway with a job library would then refuse every half-closed pipeline.
To have scripts wait for all newer fences was built first. By reading, two bulk loads of scripts on the same tags would then wait for each other.

**Cost.** A closure for each script and transaction, and a note for each tag of one that spans shards.

**Test.** `TestAClosedConnectionsFirstWriteDoesNotFollowAScriptThatStraysToItsKey` and `closed_write_passes_a_later_script`.
