# Bitmaps, HyperLogLogs and SORT

## The problem

Sidekiq from version 7 on keeps its metrics with `BITFIELD`, and reported an error at each heartbeat. An import warned that bitmaps and HyperLogLogs were of no use, and a follower stopped at the first `PFADD`.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How is a bitmap stored? | As the string that it is. So `GET`, backups, exports and the feed needed nothing, and release 0.9 reads it | In rows of a few KiB. It would end the one large gap below, but is a new kind of key that every reader of strings must know |
| Does `PFCOUNT` store its count, as Valkey's does? | No. It would make a read a write, with a saved round and a refusal on a parked shard. Counting takes 2 to 27 µs | To compute the count at each `PFADD` that changes something. That moves the cost to the leader's one thread |
| How does a sparse value take an element? | It is decoded, changed and encoded again, in 4 to 24 µs. Equal registers then give equal bytes | Valkey's editing in place, which has a dozen cases, and whose bytes depend on the order of the elements |
| How does a cut-over compare a HyperLogLog? | By its registers | By its bytes, which differ by the cache alone |
| May a pattern of `SORT` name keys of other tags? | Yes. It is tied to its declared keys as a script is, and runs again across shards if it strays | To refuse that, as Valkey's cluster mode does. A gateway is one Redis |
| A followed `SORT … BY … STORE` | It stops the follower, which says why | To fetch the keys of its patterns, which the follower knows only after it has run it |

## What the comparison with Valkey 9.1 corrected

I had guessed wrong three times. An empty weight is an error, and not zero. `BITCOUNT` checks its unit before its end, as `BITPOS` does. And I expected the two to agree on every overflow.
But with `OVERFLOW SAT`, Valkey sets a signed field to its *greatest* value when given the least int64. spotkv gives the least, and the test leaves that case out. Valkey also checks no right to the key of a `PFMERGE` without sources, and spotkv does.

## Speed

One run of `bench/beside-valkey` on a quiet host, in requests a second from 16 connections. Valkey syncs each write, to one copy.

| Command | spotkv, small; large | Valkey |
|---|--:|--:|
| `GETBIT`, of 128 bytes; 1 MiB | 18,100; 17,600 | 69,400; 75,000 |
| `BITCOUNT` | 20,300; 4,800 | 57,500; 23,100 |
| `BITFIELD INCRBY` | 9,700; 240 | 18,100; 16,700 |
| `PFADD` of a known element, among 10; 50,000 | 8,700; 9,000 | 64,500; 62,100 |
| `PFCOUNT` | 17,400; 12,000 | 64,500; 64,100 |
| `PFMERGE` across tags | 1,900; 1,400 | 15,900; 16,400 |
| `SORT_RO` of 10; 5,000 | 16,600; 560 | 68,500; 1,000 |

The worst gap is a change of one bit in a large bitmap, which writes the whole string to six copies: about seventy times slower than Valkey at 1 MiB. It was not mended.
A read of one bit does not slow down with the size, since the row is not copied.
