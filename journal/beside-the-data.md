# Scripts across tags run beside their data

## The problem

A model-made trial of a checkout service found that a script across tags ran 200 times a second on a connection, and that a shared outbox failed.
BullMQ and Django Channels could not run at all, since their scripts make up key names. And over a dozen fixed bugs, and two open ones, had one cause:
a script ran on an image alone, so a heap of rules had to guess which rows of a collection it would want.

## Options

W is a saved write, and R a read's round trip.

| Option | Verdict |
|---|---|
| Send each `redis.call` to its shard | Not built. An R for each call, and nothing shared within a batch: 32 of BullMQ's scripts would take about 160 R |
| Guess the replies, and send the calls as a `MULTI` with guards | Not built. It could reach W, but only for replies that a script ignores. `LMOVE` and `SINTER` would still need an image |
| Suspend the script at each missing row | Not built. An intersection would take an R for each member |
| Run at each shard that has a large collection, and ship the rows that were read | **Chosen.** The commands say what must travel, and a way down a tree is local |

The first failed run at a shard doubles as the way to find undeclared keys, so those need no second mechanism.
Locks are no longer needed for safety: the tries check the versions. A read has no stamp of its own, so the try puts its own on the new rows (`command/restamp.go`).

## Each change by itself

32 callers each change an order and append an event (`bench/outbox`). Six nodes with 256 shards, the gateway and the client shared eight cores of a busy machine, with disks in memory.
Runs of one binary differ by up to 0.1 in these ratios, which are to a script on one tag.

| Step | Runs | 1 connection: two tags; shared list | 32 connections: two tags; shared list |
|---|--:|--:|--:|
| Before | 1 | 0.11; 0.09 | 0.20; 0.03 |
| Beside the data, without locks, on two-phase commit | 1 | 0.08; 0.08 | 0.23; 0.03 |
| Trains, batches of 128, and runs in the gateway (not measured apart) | 3 | 0.47–0.69; 0.52–0.82 | 0.27–0.34; 0.28–0.35 |
| Ending locks early only where a fetch waits ([dropped](beside-the-data-hurry.patch)) | 3 | 0.52–0.86; 0.72–1.01 | 0.21–0.33; 0.26–0.29 |
| Fetches that skip the leader's quorum round | 3 | 0.68–0.78; 0.67–0.89 | 0.34–0.38; 0.26–0.38 |
| Those not waiting for the last commit's entry ([dropped](beside-the-data-tip.patch): unsaved stamps can come again) | 3 | 0.63–0.68; 0.73–0.91 | 0.37–0.43; 0.34–0.39 |
| Commits as hints, once a waiting read has their entry proposed | 3 | | 0.37–0.44; 0.25–0.39 |
| Scripts whose tags share a shard by chance join the trains | 3 | | 0.32–0.45; 0.27–0.39 |
| Jobs board after the first fetch ([dropped](beside-the-data-boarding.patch): within the noise) | 3 | | 0.35–0.48; 0.26–0.45 |
| All that was kept | 3 | 0.53–0.74; 0.59–0.69 | 0.43–0.50; 0.33–0.40 |

So running beside the data did nothing for small keys. It is what large ones needed: 200 scattered steps take 6 calls, where 100 took 1,337.
Batches are what hot keys needed. BullMQ with an untagged queue went from 24 jobs a second to 395 with them and with runs in the gateway, against about 1,000 with a tag (one run each).
Through eight gateways it makes 130 to 150, against 800 (two runs).

## The limit

The aim was 0.5. It is met on one connection, and scripts miss it on 32.
Where processors are the limit, two tags cost two tries and a decision against one write, so 0.5 is about the most, before any read is counted.
On a shared list a caller waits for the train ahead and then for its own, and each ends with its slowest shard. A `MULTI`, which fetches nothing, reaches 0.5 to 0.7 there.
To go further, a train would have to build on one that has not committed yet.

## Wrong guesses

- **That every shard could get the whole image.** 127 shards were each sent 12 MB. Beyond a few copies they now run blind, on their own rows.
- **That no guessing would be left.** A script stops at the first reply that it cannot digest, so a loop found one key or one shard a round.
  Stand-in replies and a rehearsal of the loop's steps remain (`command/rehearsal.go`). They fetch only what commands have read.
- **That a batch's shards are those that it names.** When a shard refused an undeclared key, no request seemed to be at fault, and the batch began again for ever. The simulation found it.
- **That a hint costs a reader nothing.** A read behind a hinted commit waited for a lazy tick, and the shared list fell to 0.12–0.15.
- **That a run needs nothing of its node.** It needs the kinds of keyspace events that are wanted, which now come with the keys.

## What stays for the upgrade

Gateways of `ce999f9` still ask for pages of rows, and new ones do so below format 6 (`command/paging.go`). Of the guesses there, one is left: a collection comes whole after 12 rounds.
