# A delayed drain undid its cancel

**Found by** a model's reading of the code, and then shown by a test of the node.

**How it showed.** A drain that came through another machine arrived after `drain --cancel`, and the machine drained again.

**Cause.** The command sends an order several ways, and a node obeyed whichever arrived last.

**Fix.** An order names the version of the machine's record that the command saw. Each order raises that, and a node ignores one from before its last order or its start (`node/commands.go`). A command that is still waiting looks again and repeats its order.

**What else was tried.** Nothing. A time stamp would depend on the clocks of the operators' machines.

**Cost.** A command that saw an outdated record takes 3 s longer. Older commands and nodes behave as before, but a relayed cancel to an older node that is not draining now fails for want of an answer.

**Test.** `TestALateDrainDoesNotUndoItsCancel` in `internal/core/node`.
