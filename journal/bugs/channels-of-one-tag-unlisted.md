# `PUBSUB CHANNELS` fails at 360 kB of names with one tag (open)

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** With 8,000 such channels it names the limit of 20 MiB.

**Cause.** Each exchange gets a 64th of that limit, and one tag has one exchange.

**Fix.** Not tried. The exchanges would have to be read in pages, against one total.

**Test.** `channels_of_one_tag_unlisted.py`.
