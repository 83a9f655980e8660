# A dead gateway's keys wait for any shard of its train that is away

## The problem

One stalled shard should not hold up work on others. While its gateway lives, a train gets out of the way: it recalls its other tries.
But if the gateway dies with a train in flight, just as one of its shards goes away, the train's keys in the other shards stay locked until that shard is back.
Under the two-phase commit only the home could do that.

## Why no rule in the shards can mend it

Take a train on shards A and B, whose gateway dies after sending both tries. Then B goes away. There are two histories:

1. B saved its try, and the client was answered. A must show its rows, or an acknowledged write is lost.
2. B refused its try, say for a changed watch or a full disk. A must never show its rows, or half a `MULTI` is applied.

Every machine that still answers has received the same messages in both. So A can neither show its rows nor drop them.
`TestOnlyTheShardThatIsAwayKnowsHowADeadGatewaysTrainEnded` plays such a pair.

A can tell them apart only if B's vote is saved somewhere else *before the client is answered*. That save cannot begin until B has voted, so it is a second round, which is what trains were built to remove.
It would also only move the wait, to whichever shard holds the votes. The two-phase commit is that design, and it made a transaction 2.5 times as slow as a write.

## What else was weighed

| Idea | Why not |
|---|---|
| Let the home log every share, and send B's again | B may refuse it, or may have served other writes since A showed its rows |
| Free the requests that merely shared the train, and do not use B | The gateway may have told them `NOTAPPLIED` on B's refusal, and a shard stages all requests' rows as one. Each would need its own try |
| Free the keys after some time | That loses the write in the first history |
| Let writes pass that replace a key whole | A later commit would have to skip those rows, in backups too. Reads would still wait |

## How much is exposed

Only the keys of trains that were in flight: the home is told at once after the answer, and a live gateway recalls a train within a second.
Other keys of the same shards and tags do not wait. A shard that is only electing a leader holds the keys for that election.
