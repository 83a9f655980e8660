# Django Channels loses more messages than on Valkey when consumers end (open)

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** A consumer that stayed missed 14 to 20 of 600 messages while others of its process ended. On Valkey it missed 0 to 5.

**Cause.** By reading, a consumer that ends cancels the process's shared `BZPOPMIN`. That is a saved write here, so the library's race lasts longer.

**Fix.** Not tried.

**Test.** `channels_loses_messages.py`.
