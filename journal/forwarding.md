# Going round a cut

## The problem

A gateway that could not reach one node lost that node's shards for as long as the cut lasted. It asked another voter, which checked the
leader, found it well, and named it again. A stuck TCP connection is the same fault for 2 s, and is the likely cause of the two stalls of
2,056 and 2,071 ms in the full fleet's run.

## Options

| Option | Verdict |
|---|---|
| Move the leader | Two gateways with different cuts would pull it back and forth, and one gateway's fault costs everyone a leadership transfer |
| Dial again early | Mends a stuck connection, and no real cut |
| A voter proxies, and remembers the request | It needs a table, a timeout and a bound. Its timeout could only say "uncertain" |
| A voter passes it on, with the way back inside | Chosen. No state, and it serves any node that passes a request to any other |

The voter does not pass a request on at once. It first asks the leader to show itself, as it always did. That costs a round trip while a cut
lasts. But the usual reason for a suspect is a dead leader, and a request passed to that one would wait 300 ms to be repeated, where a held one is
served the moment the election ends.

One hop is not enough. The one voter in the gateway's reach may hear a majority but not the leader, which the others keep. It then passes
requests to another voter at random.

## Without the planner

Routes come only from the planner. Passing map queries on would have been a second kind of forwarding, and would not help where the planner
is cut from a leader and has no route. So a gateway without a usable route asks the cell's machines in turn. In a cell of 128 that should take 25
tries on average, or half a second, once for each shard. That is reckoned, not measured: the test has 19 machines.

## A request that ends its leaders

A router that carries a request to each new leader takes down a majority if that request is what ends them. Counting silences in the router
is not enough, since a gateway cut from two nodes sees just the same. Counting terms does not work either: the second victim is a voter
that held the request, won the election and died, all without a word to the gateway. So the router names the two nodes, and the next leader
refuses only if they are silent to it too. The second counts only if it was heard after the first fell silent, or two nodes lost in one wave would
condemn innocent requests.

## Result

With real processes, from 10 s after the cut no call failed and the longest took 0.04 s. In the simulation, 1,500 runs with random cuts among
a gateway, the voters and the planner, one way or both, cost no request from the moment of the cut.

## A hub with a short log

If the only voter that reaches a majority has a shorter log than one of them, nobody can win. We let stalled voters send it the entries that it lacked (`ff90166`),
and reverted that. A voter could then replace an entry that it had acknowledged, unknown to its leader, which went on to save the write on two copies. A model-made
review reproduced the loss; 102,000 seeds had not. Counting only acknowledgements that reach the leader's first entry might make it safe, and was not tried.
The hub now [relays votes](bugs/hub-with-short-log.md) instead.
