# A `SUBSCRIBE` swapped the messages of one tag

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** A subscriber of `{order}:paid` added `{order}:placed` and 50 other channels. In a third of the tries it got a later message of the first before an earlier one of the second.

**Cause.** The mail of an unconfirmed subscription waited for the command's slowest exchange, while that of confirmed ones went out.

**Fix.** Once an exchange has such mail waiting, its later mail for that subscriber waits behind it.

**Cost.** Those messages wait for the `SUBSCRIBE`.

**Test.** `TestASubscribeKeepsTheOrderOfATagsMessages`, and `subscribe_reorders_a_tag.py`.
