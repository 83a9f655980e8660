# Cluster clients, places, and the libraries that prove them

## One node with every slot

Clients in cluster mode could not connect. But valkey-go chooses its mode by whether `CLUSTER` fails, and in cluster mode it refuses keys of different slots in one command.
So answering on the usual port would break programs that work today, and cluster mode has a port of its own.

A gateway could have listed its peers, each with a share of the slots. Gateways know nothing of each other, and any serves any key, so each names only itself.
Its id is a hash of the address that it names, which makes all gateways behind one load balancer one node.

## Places

A place is a score as Redis computes it, so imported indexes work. A search covers its area with at most nine aligned squares, and reads each as a range of the sorted set.
With `COUNT` it holds only about twice that many places. Without `ASC` or `DESC` its order differs from Valkey's.
Neither server gives a useful answer for a polygon across the date line, and they differ, so the comparison leaves that out.

## Libraries

An earlier count of working libraries flattered, since its jobs only sent. Now each runs its own worker, and every result is checked.
`test/clients/run -valkey` is the control. ActionCable failed there as it did here, so the test was at fault: it expected an order that the library's threads do not keep.

None needed a command or a piece of Lua beyond blocking, pub/sub, streams and undeclared keys. One failed on spotkv alone: BullMQ with a queue that has no tag, where every step is a script across about ten shards.
It got `NOTAPPLIED` for a locked key in one run of two. Since trains and the batching of scripts it has passed in every run, at 40 to 50% of the pace of a tagged queue.

Sidekiq 6.4, ActionCable 6.1 and channels_redis 4.0 are Debian's, since no later ones could be installed.

## A gap that stays

In one run of six, Channels' pub/sub layer missed a message in its first round, before any reclamation. It sends `SUBSCRIBE` and goes on without reading the confirmation, which is the likely cause.
A `PUBLISH` sent on another connection straight after such a `SUBSCRIBE` found no subscriber 15 times in 100 here, and never in Valkey. After the confirmation, or after one write in between, it always found one.

A gateway could hold a `PUBLISH` behind its own pending subscriptions to that channel. But here the one that matters waits unread behind another.
To hold every `PUBLISH` behind all of them would let one absent shard stall every channel. Neither was built.
