# `recover` went on beside running machines

**Found by** a model tester, on real processes.

**How it showed.** By default it needed no fence, so a majority that was cut off confirmed 40 writes that vanished. With a whole cell lost, `--fence-command` got addresses in place of names, and switched nothing off.

**Cause.** The plan only warned. The atlas, which is all that outlives a cell, had ids and addresses.

**Fix.** `recover` stops unless each machine that it gives up is switched off, or the operator passes `--lost-are-off`. From format 7 the atlas has each machine's name, pool and zone. A machine without a known name is never handed to the command.

Two holes were left, both found by reading. A row forgot a lost cell's machines once some shard had a leader there again. It now lists them as unmet, until they are met or fenced.
And a machine needed no fence if a live one had its name and address. That is also so of a pod which is made anew beside its cut-off self, so it now needs the operator's word.

**Cost.** Scripts that run `recover` need a flag. Each row of the atlas grows by those three strings and an id for each machine; the traffic was not measured. Gateways get none of that.

**Test.** `internal/ops/admin/guards_test.go` and `TestANewcomerToALostCellKnowsWhatItsMachinesAreCalled`. `test/faults/recover/recover_cut_off_majority.py` and `fence_command_gets_no_name.py`.
