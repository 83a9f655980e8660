# Django Channels loses more messages than on Valkey when consumers end (open)

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** A consumer that stayed missed 14 to 20 of 600 messages while others of its process ended. On Valkey it missed 0 to 5.

**Cause.** By reading, a consumer that ends cancels the process's shared `BZPOPMIN`. That is a saved write here, so the library's race lasts longer.

**Fix.** None was built. A pop that is in the log cannot be called back when its client closes. To push the message again was weighed: other clients would see it go and return, which is a rolled-back value,
and a client that has only closed its sending side still reads its job, so that would run twice.

**Test.** `channels_loses_messages.py`.
