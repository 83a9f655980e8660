# Rows that a script never read still had it refused as over 12 MiB

**Found by** a model-made test of [the fix for guessed rows](guess-fills-the-image.md).

**How it showed.** A script that read 500 bytes from five of 35 queues was always refused if the other 30 shared a tag. So was one that read a small field from each of 1,200 hashes of 13 KB, on 128 shards.

**Cause.** A shard whose own rows were past the limit answered with the error, which went to the client without the attempt that makes no guesses.
And each shard sends up to 256 KiB of small collections along with their keys. That is a guess too, which the second attempt repeated.

**Fix.** A shard's error counts as an overflow of the image. If the image overflows before the commands have run, the second attempt fetches bare keys. Nodes of earlier releases ignore that wish.

**What else was tried.** Bare keys with no bound on the rounds. A script that really read all 1,200 hashes then took a round for each, held its keys for 2.5 s and got `NOTAPPLIED`. Now it gets the error for the limit after 16 rounds, in about 0.25 s.

**Cost.** A script that fails at each row that it lacks, as by adding the nil of an `HGET`, takes a round for each key too, and is still refused as before. That is part of [an open bug](pops-across-tags.md).

**Test.** `TestNoGuessInOneShardTakesAScriptPastItsLimit`, `TestSmallCollectionsThatComeWithTheirKeysTakeNoScriptPastItsLimit`; `test/faults/transactions/guess_in_one_shard.py`, `many_carts_one_field.py`.
