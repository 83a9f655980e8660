# A script that read 500 bytes was refused as over 12 MiB

**Found by** a model-made test of the fix for steps on many collections.

**How it showed.** A script read the heads of the first five of 35 queues. The other heads had 500 KB each. It always got the error for the limit, where `54dfc73` served it in 0.07 s.

**Cause.** A regression of `0f25ff8`. A loop over some keys is guessed to go on over all, and the budget for that guess goes by a collection's average node. Guessed rows then counted against the limit.

**Fix.** If an image overflows and guesses were possible, the attempt is repeated once without them. Only that attempt's overflow is refused.

**What else was considered.** An exact budget would still have halved the limit.

**Cost.** A command on over three keys that really is past the limit fetches its rows twice before it is refused.

**Test.** `TestNoGuessTakesAScriptPastItsLimit`, and `test/faults/transactions/guess_fills_the_image.py`.
