# Messages that overtake a subscription

## The problem

Celery sends `SUBSCRIBE`, awaits no confirmation, reads the result's key once, and then waits for good. A subscription is a saved write, so a `PUBLISH` through another gateway can pass it, by seconds in a stall.
Release 0.9 read the key of the channel's name and handed that over, for redis-py and Celery's names alone. That [gave an earlier run's result](bugs/celery-gets-an-earlier-result.md).

Two things are wanted. A subscriber must never get a message that was answered before it sent its `SUBSCRIBE`. And it should get those that were published after its gateway had that.
No message passes between two gateways, so only time can tell the two apart. The aim is that every error of time misses a message, and adds none.

## How to tell

Only the last option was built.

| Option | Verdict |
|---|---|
| Read the log's end as the `SUBSCRIBE` comes | Needs no clock, but that read stalls with the write |
| Hold each unheard `PUBLISH` back for a while | Needs no clock for safety, and slows every publisher |
| Compare the gateway's date with the message's | A wall clock that is a second off gives a second of old messages |
| Send the subscription's age with its write | A router repeats one body for seconds, so the age is useless in just the stall that it is for |
| Compare ages in the cell's running time | It has whole milliseconds, differs between leaders, and leaves out the downtime of a reboot |
| **Compare ages by one leader's monotonic clock and the gateway's, with a fresh read** | A delay only makes a message look older. A new leader knows no ages, and gives nothing |

## When a message is dated

Celery stores and publishes in one transaction. Its `GET` can find nothing until both shards have prepared.

| Moment | Verdict |
|---|---|
| Evaluation | Safe, and could lie in the row. But a `GET` that finds nothing can come after it |
| The commit's application | Misses nothing, but in a stall a client can read the result, subscribe again, and then get it |
| **The saving of the write or prepare** | Before the answer, and known only to the leader, so it lives in its memory |
| **Also the arrival of a commit across shards, within 50 ms** | Such a transaction is answered only after each shard has applied it. The limit keeps out the stall |

I first built only the saving, and thought that enough. On real processes I then began 1,500 such waits within 6 ms around the worker's transaction, on a busy machine:

| | `GET` found nothing | And no message came |
|---|--:|--:|
| Valkey | 238 | 0 |
| Dated by the saving | 623 | 37 |
| The same, counted from the socket's read | 720 | 27 |
| The same, with an unsafe allowance of 0.3 ms; of 1.5 ms | 697; 693 | 10; 0 |
| Dated again by the commit, two runs | 692; 656 | 2; 0 |

## Where it is kept

In the exchange's log, with an empty audience. A second list would store heard messages twice, or need a merge. The gateway filters by topic, so a read names no topics, and brings all of that exchange's messages of those milliseconds.

A subscriber's other channels must not get ahead of such a message. So while anyone is joining, a read hands out only what an earlier call has seen. That also gives a slow read a second chance.

## What went wrong

- The simulation found old messages delivered in its second seed. I blamed a suspended leader, whose monotonic clock stands still, and made the wall clock a witness for that. It is a real case and has a test, but was not this one.
  A script that strayed to its exchange had failed to read the log, and so dated message number 1.
- A read that looked back past a message which its listener counted as heard went round for ever. No seed met that. An old planted bug did, by hanging in place of failing (`TestALookBackPassesAMessageThatCountsAsHeard`).
- I first allowed the clocks' rates to differ by a 64th. A stall of a second then missed the first 15 ms, in which a quick task ends. It is now a thousandth.
- `UNSUBSCRIBE` and `SUBSCRIBE` in one pipeline would have got a message twice, and `PUBLISH` and `SUBSCRIBE` their own. Both were seen on paper, and have tests.

## Cost

A `PUBLISH` without an audience now stores its message for up to a minute, and shares the 32 MiB of its exchange's log. In one pair of runs on a busy machine, a pipeline of those fell from 31,000 a second to 23,000. A subscription takes a read more, and delays its gateway's other messages of that exchange by as much. A leader keeps up to 200 KB of dates.

## What is left

- A leader whose clocks all stand still, and which is not replaced meanwhile, takes a message for younger than it is. No process can see that.
- Those 2 of 3,000, which Valkey does not miss. I did not trace them. An eighth of the keys shared a shard with their exchange, and such a transaction has no second round.
- A client that reads a transaction's key in one shard and subscribes before the commit reaches the exchange, within those 50 ms, gets its message. That transaction has not been answered yet.
- A message was missed if its leader changed between its saving and the subscriber's read. That was [mended in most cases](bugs/celerys-read-passes-its-subscription.md#through-two-gateways).
- A gateway that stood still counts from the last input that its kernel received, plus 20 ms for the kernel's tick. So an earlier `SUBSCRIBE` in the same pause can miss a message.

`joining_test.go`, `TestNoSubscriberGetsAMessageThatWasAnsweredBeforeItsSubscribe`, a check in every seed of `TestWaitersAndSubscribersUnderFaults`, four plants, and `messages_overtake_a_subscribe.py`.
