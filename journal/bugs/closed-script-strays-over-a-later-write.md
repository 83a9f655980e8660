# A closed connection's first script overwrote a later write

**Found by** a rerun of `random_timeouts`, after [the fix that serves a half-closed pipeline](half-close-drops-writes.md). It was never released.

**How it showed.** In 5 to 11 of 6,000 to 13,000 closes, a script that had not declared its key applied after another connection's confirmed write of that key. Release 0.10 had none.

**Cause.** A half-closed connection's first write starts alone if nobody has used *its* tags. But its fence has the tags of the commands behind it too, and a script could stray to any tag of that fence, which nobody had checked.

**Fix.** A write that starts with no sign of its client may stray to no tag (`conn/executor.go`).

**Test.** `TestAClosedConnectionsFirstScriptDoesNotStrayOverALaterWrite`, which failed before, and `random_timeouts`, which then had none in 14,880.
