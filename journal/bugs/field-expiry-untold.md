# A field that expired and was written again had no `hexpired` event

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** One of 20 such expiries had its event.

**Cause.** Only the sweep told of single fields, and a write had removed them first.

**Fix.** A write that drops an expired field tells of it first.

**Cost.** None.

**Test.** `TestAFieldsExpiryIsToldThoughAWriteComesBeforeTheSweep`, and `field_expiry_untold.py`.
