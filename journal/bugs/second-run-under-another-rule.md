# A second run with another `--existing` undid writes, or ended half done

**Found by** a model-made test of the operator's tools (`test/faults/backups/rerun_other_rule.py`).

**How it showed.** With `overwrite` added, the second run undid 20 of 20 confirmed writes without `--afresh`. With `overwrite` dropped, it exited with 0 and left over 600 of 1,000 keys spoilt.

**Cause.** `admit` took `overwrite` after another rule for a first run, and `refuse` after `overwrite` for the same job.

**Fix.** It refuses both, and names the first run's rule. `--existing keep` and `--afresh` go ahead as before.

**Cost.** To overwrite after an interrupted run that did not takes `--afresh`.

**Test.** `TestASecondRunUnderAnotherRuleIsRefused` in `internal/ops/backup`. `TestOverwritingDoesNotResumeAnImportThatKeptKeys` now expects the refusal first.
