# Routes

A *route* says where a shard is: its voters, its leader and that leader's term, and an *epoch*, which is the version of the shard's configuration.
A gateway keeps one for every shard. Routes are advice: a stale one costs a round trip, and never a wrong answer.

## How a gateway learns them

| From | When | Cost |
|---|---|---|
| Any replica | A request names the epoch that it went by. A node that knows a later route sends it with the reply | About 70 bytes, and no packet |
| A node that has dropped its replica | It answers a request or a poll with `Moved`, and the route that it last knew. It forgets that when it restarts | One more round trip |
| The planner, by name | A shard holds a call. The next query asks for its route, and comes sooner if no voter is left to ask | One small query |
| The planner, in pages | In the gateway's turn. A page has up to 2,048 routes that have changed | See below |
| The cell's machines, one by one | No route leads anywhere, and the planner does not answer | A request for each |

The planner books each gateway's next turn, so its work is the same for any number of them (`planner/routes.go`).

| Gateways that | Share, each second | A cell of 12,500 shards reaches 256 gateways in |
|---|---|--:|
| Lack some routes, as at their start | 2,500,000 routes | About 2 s |
| Have a route for every shard | 50,000 routes, or 100 answers | About 80 s |

The last column is arithmetic. News of machines, such as notices, does not wait for a turn. A gateway asks some node of each cell about twice a second,
at times of its own, and gets only what has changed (`router/cell.go`). While it cannot reach some cell it asks for the atlas too.

## A gateway's start

1. It asks its seeds for the cluster, and each cell for its machines and routes.
2. It pings the machines of each cell one after another, in a random order, which opens its connections (`router/ahead.go`). A machine that does not answer costs 100 ms, and those that are silent to the cell come last.
3. It takes clients, and is ready. It does not wait for those last, for over 4 s of pings, or for a cell that has given no route for 3 s.

Later it pings each machine that joins or restarts. The Go client and the commands skip step 2, and start as soon as a seed answers.

## Other releases

| Pair | What happens |
|---|---|
| An earlier gateway, and these nodes | It is never told `Moved`, only who leads. It gets a page whenever it asks, without epochs |
| This gateway, and earlier nodes | Replies carry no routes. The planner answers each query with a page, and is believed |

A route can also carry the range of hashes that its shard holds, so that a later release can split shards and keep the cluster's spec.
No node of this release sends one, and its gateways place keys by the spec alone.
