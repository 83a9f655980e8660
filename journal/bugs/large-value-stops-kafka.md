# One large value stopped the recipe for Kafka for good

**Found by** a model tester, with real `kcat` and its mock broker.

**How it showed.** One value had 1.2 MB. Every restart of `changes --keyed --exec kcat` failed on the same batch, and nothing named the key.

**Cause.** A line is one message, and Kafka takes 1,000,000 bytes by default. A value may have 4 MiB, and six times that in JSON.

**Fix.** With `--keyed`, a line of over 990,000 bytes is cut into `part` lines. Their texts together are the line. The error of a failed batch names the key of its longest line, for brokers with a lower limit.

**What else was weighed.** To cut a value into `add` lines would not help with one large field, element or edit. A consumer that ignores `more` on a string would also keep half a value in silence, whereas `part` is a word that it does not know.

**Cost.** A consumer whose broker took longer lines must now join parts. Lines without `--keyed` are as before.

**Tests.** `TestALongKeyedLineIsCutIntoParts`, `TestAFailedBatchNamesItsLongestLine`, and `large_value_stops_kafka`, which needs `kcat`.
