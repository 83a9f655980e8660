# Overload

A cell that is offered more than it can answer goes on serving at its capacity. Its gateways hold the rest back, and refuse it without sending it.

## What clients see

| Caller | What happens |
|---|---|
| A lone command, or a Go client's call on one tag | It waits at the gateway for up to 800 ms. Once one has waited so long, the limit is 150 ms, until none has been refused for 2 s |
| A command or transaction across shards, or an ordered pipeline's batch | It [waits whole](#transactions) for up to half its hold. Once one has waited so long, the limit is 150 ms for 2 s, except for a batch |
| Any other pipeline, a backup or an import | It is slowed. It is refused only after three quarters of its [hold](gateway.md) |
| A command that was sent | It keeps its whole hold |

A refusal reads `NOTAPPLIED the cluster is overloaded, so the request was not sent`. It is safe to retry, after a pause. `spotkv_gateway_overload_refusals_total` counts them.
Other cells' keys are not affected, and neither are the keys beside a hot shard. Latency is back to normal within about 2 s of the load falling.

## How much headroom

Keep a fleet's processors under 60% busy at its peak. Losing a pool takes a quarter of them, and its elections cost about half as many frames again for a second.
[Scale](scale.md) has a cell's measured capacity. A cell carries less behind hundreds of gateways than behind tens, since requests then share no frames.

## The window

A gateway keeps a *window* of requests in flight to each cell (`router/admission.go`). Its one signal is how long messages queue (`router/delays.go`): a node returns each request's
time stamp, moved on by the time for which it held the request. So slow commands, disks and locks do not count. Nor does the least round trip to that node, so a long way does not either.

| Rule | Why |
|---|---|
| The window shrinks while the median node's queues take over 40 ms, and grows otherwise | That fills frames, and loses few packets. One slow node or hot shard does not move a median |
| It is never under 8, or what was lately served promptly in 150 ms | A host that stalls for a second gets no request refused |
| With few gateways it is never under 64 for each node, divided by the number of gateways to the power 1.5 | Delay may have a cause that no window mends. Nodes say how many gateways they have |
| A request leaves the window after 100 ms or four round trips, once later ones have been answered | It then waits for an election or a hot shard, and must not take the others' places |

The window protects a cell and not a node. A leader that gets too little processor time falls behind the median, and its writes can still end as `UNKNOWN`.

Nodes of the third release return no stamps, so a gateway limits nothing until it meets an upgraded one.

## Transactions

A transaction that is half done holds locks, and one late call wastes all its others. So a gateway or Go client has it wait before it begins, holding no lock, in up to three lines (`txn/gate.go`).

| Line | Who waits | What it lets through | A refusal reads |
|---|---|---|---|
| A contended key's | A lone request that has met a conflict in the key's shard, and writes that name the key meanwhile | Two at a time, so that a lock goes to a transaction with time left to use it | `too many transactions wait for the same key` |
| Memory | A [computed](replication.md#commands-that-need-keys-of-several-shards) request that needs over 16 KiB of rows and finds no room. It lets go of its locks and rows, and starts over with room for what it needed, or for four times that if it has outgrown its room | An eighth of `--memory-mb`, or 128 MiB in a Go client | `too many large commands across hash tags are under way` |
| A cell's | All, each counting once for each of its shards. One in several cells waits for the narrowest | From 16 to 16,384, and 2,048 at first. That shrinks while calls wait over 80 ms for the window, or above 2,048 while they take over 160 ms in all | `the cluster is overloaded` |

Lone requests and batches take turns. A transaction with a call that has taken 400 ms gives up its places, so one that waits for an election holds up no others. It keeps its memory, and its place in a cell's line that has just shrunk.
These refusals are `NOTAPPLIED` too, and `spotkv_gateway_transactions_total{outcome="refused"}` counts them. Each gateway has its own lines, so a key that hundreds of gateways want at once can still have so long a queue at its leader that next to none is served.

## The budget

Hedges, resends, pings, quick retries and hurried map queries are *reactions* to a late answer. All those to one cell share a budget (`router/budget.go`). It holds 128 and
refills by 20 a second. A request earns a fifth of one more, but only while the cell's queues are short, so an operation costs no more under overload than in the calm.
The last quarter is kept for reactions without which a request would fail. A resend that proves needed is free.

While nothing that was asked later has been answered, all nodes are about equally late. The gateway then hedges nothing, and pings one node at a time.

When polls are many and slow, and at least four requests for each node are in flight, reads go straight to their leaders. They then share frames and rounds, and cost the nodes about half as much.
With fewer in flight that path is the dearer one, and reads keep polling.
