# An export in parts could replace a file

**Found by** a model tester, by reading.

**How it showed.** It was not shown on real processes. A file of over 5 GB was uploaded without the condition that its name is free, so only the look before the export guarded it.

**Cause.** Uploads in parts were taken to allow no condition.

**Fix.** The request that completes one carries it.

**Cost.** None. It has not been tried against Amazon.

**Test.** `TestAnUploadInPartsReplacesNoFile`.
