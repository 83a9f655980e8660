# A survivor that was cut off says falsely that no saved write is missing

**Found by** a model's reading of [an earlier fix](fenced-voter-vouches.md).

**How it showed.** One of a parked pair was cut off, and `recover` rebuilt the shard on the other, which was then lost. A second `recover`, beside the first machine, said that no saved write was missing.

**Cause.** The survivor ran throughout, so it vouches, but nobody could tell it of its fence.

**Fix.** The plan states its premise: every machine that an earlier `recover` gave up was off. [Every recovery now needs a fence, or the operator's word](recover-without-a-fence.md), so the premise fails only if that word or the fence command was false. It cannot know more. The survivor gets the same messages whether the others died, or were cut off, recovered the shard, saved writes and then died. So no rule can warn in the second case without warning in the first.

**What else was tried.** Nothing was run. Always warning would make every such recovery need `--accept-data-loss`, which would then tell the operator nothing.

**Cost.** The operator must turn off the machines that a recovery gives up.

**Test.** `test/faults/recover/cut_off_voter_vouches.py`.
