# How many nodes one request may cost

Limits keep a request from ending a node, but the next bug in them will not be known beforehand. A shard has five voters, so it survives a request that ends two, and not three.
[In 0.10 one request could end any number](bugs/harmful-request-ends-a-third.md). The opposite risk is as real: a worker must not get an error because two leaders happened to pause while they had its command.

## The rules

- A *holder* is one process of a node, named by its boot, that was sent the request and has not answered.
- A node gives no refusal of a request while a large or long worker runs it. So an answer means that it has let go.
- With two holders, an attempt goes to one that is still heard. If neither is, it goes to the next leader with both names, and that refuses it unless it hears one of those very processes.
- That leader runs it all the same if it has at most 4 KiB and ends in a light lane. Quorum reads of that kind run on any voter anyway.
- The failure is final only once both have *ended*: restarted, or silent for a minute. Until then it blames the shard, so a patient command waits.
- A failure carries the holders, by shard. Every command of its batch brings them to its next try.

## Options

| Option | Verdict |
|---|---|
| Remember harmful bodies by their digest, in the router | It needs no change in the callers. But a transaction's steps differ in each attempt, and so does a batch whose first command is tried alone. One unlucky `INCR counter` would also bar everybody's |
| Stop a deposed leader's worker | The node may be too busy to learn of it. A script that outlasts a takeover would also never end anywhere |
| Let a third node try it in a light lane | Built, for small requests only. It assumes that the harm is in the evaluation, and `TestARequestThatEndsLeadersStopsAtTwo` has it in the replication of 5,000 bytes |
| Never fail a patient command | One that has ended two nodes could then only wait for ever, or end a third |
| **Holders, handed from try to try** | Built |

## Wrong guesses

The first form left restarts to the gateway, which sees each node's boot in its frames. With nodes that restarted after 3 s, the simulation still lost four and five.
The judging leader had heard the new process before the gateway did, and took it for the old one. So the request now names the boots too. A node of 0.10 skips those fields.

At first no light request was spared. A model tester then lost two nodes 10 to 60 ms apart, as when a pool goes and one more machine crashes. Plain reads and increments waited for the whole minute, and then failed (`two_deaths_hang_a_command_for_a_minute`).

At first, too, only a command that had failed kept the holders. The same tester put the script behind 24 writes on other tags, and it ended four or five nodes (`harmful_request_across_tags`).
Its train was refused and went on with the first commands alone, so the script got no result, and began afresh.

## What it does not cover

- Two leaders that die in turn of other causes, each with the request unanswered, cannot be told from its victims. A large or heavy request then fails, even a patient one: at once if they restart, and otherwise after a minute. BullMQ's scripts count as large, by their source.
- A node that was not taken for the leader is forgiven once it restarts, since it most likely only kept the request waiting. Otherwise killing three nodes in turn would fail every waiting command. One that wins an election unseen and dies at once is so not counted.
- The count is for one shard. A transaction whose commands lack rows runs them at several.
- A train that is called off for being slow starts its members afresh, so that a stalled shard holds nobody up. Only those with a script, a token or a command on a whole collection wait for its calls, and take their holders along.
- A client that sends the command again makes a new request.
- A quorum read runs on up to five voters, but only within the light lane's limits.
