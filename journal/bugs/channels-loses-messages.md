# Django Channels loses messages when consumers end, as on a distant Valkey (open in part)

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** A consumer that stayed missed 14 to 20 of 600 messages while others of its process ended. On Valkey it missed 0 to 5.

**Cause.** By reading, a consumer that ends cancels the process's shared `BZPOPMIN`. That is a saved write here, so the library's race lasts longer.

**Fix.** None was built. A pop that is in the log cannot be called back when its client closes. To push the message again was weighed: other clients would see it go and return, which is a rolled-back value,
and a client that has only closed its sending side still reads its job, so that would run twice.

The same story was then played on a Valkey behind a relay, which made a write take as long, about 2 ms. Of 1,800 messages it lost 37, 32 and 28, and the gateway 33, 33 and 34. So the loss is the library's.

**Test.** `channels_as_on_valkey.py` compares them. `channels_loses_messages.py` is expected to fail.

## Putting the message back, built and run

The gateway added the member again if its client had closed before the pop's reply (`channels-loses-messages.patch`). These are messages lost of 600, in runs side by side on a busy machine:

| Today | Put back | A Valkey that syncs |
|---|---|---|
| 4, 12 | 2, 2, 2 | 3, 5, 8 |

So it helps, and the rest is lost inside the library, after the reply. It was not kept. Another client can see the member go and return, and a `ZREM` or `DEL` in between is undone. That is a rolled-back value, for every user of `BZPOPMIN`.

**Left to try.** A blocking pop could be a transaction that its shard commits unless the gateway recalls it. Readers would wait for its lock, so they would see no rollback. But each pop would then hold its queue for a second round, for every job library.
