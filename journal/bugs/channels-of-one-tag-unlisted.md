# `PUBSUB CHANNELS` failed at 360 kB of names with one tag

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** With 8,000 such channels it names the limit of 20 MiB.

**Cause.** Each exchange gets a 64th of that limit, and one tag has one exchange.

**Fix.** An exchange that has more than its share is asked again for all, one at a time, against one total.

**Cost.** Such an exchange is read twice. On a node of 0.8 the command still fails.

**Test.** `TestManyChannelsOfOneTagAreListed`, and `channels_of_one_tag_unlisted.py`.
