# Trains: order and transactions in one saved round

## The problem

A connection's commands take effect in order, so a pipeline across tags was a two-phase commit: two saved rounds before the answer, two entries in every shard,
reads included, and locks for both rounds. Short pipelines did not pay for that, and went one command at a time. Gateways knocked out each other's batches,
and transactions on one hot key mostly gave way to each other. Release 0.7 peaked at 27,000 pipelined commands a second, against 160,000 without order.

## The roofline

Call a saved write W and a read R, which costs about a third of it. A client cannot be answered in less than W. A shard cannot show a share before it knows that
the others have theirs, so it needs a second message, and a second entry unless that message rides with other work. At 70% reads on keys that share no shard:

| | CPU for a command, in W | Against unordered |
|---|--:|--:|
| Unordered | 0.53 | 1 |
| Commits ride, each read is made once | 0.53 | 1 |
| Commits go alone, each read is made once | 0.83 | 0.64 |
| Commits go alone, each read is made and checked | 1.07 | 0.5 |
| Two-phase commit | 2 | 0.27 |

Commands that share a shard share its call, which unordered ones do not. So large trains on few shards can do better than this, and small ones on many cannot.

## The design that was modelled, and why it was changed

A model and a prototype came first. Their quiet path is the one here. Their contended path logged each share's *commands* in a queue, drew a ticket from one shard,
and then *ran* the shares in ticket order, each for good. The model had only counters, on which a command cannot fail. With real commands:

- A run cannot say no, since another shard may have run already. But a watched key may have changed, the disk may be full, a script may stray to another tag,
  and the limits on work and on a reply depend on the rows that the command finds. Each would tear a `MULTI`, or need a second protocol with locks.
- A backup that finds a share queued in one copy and run in another would have to run commands, in ticket order, at the time that the cluster did.
- A plain command on several keys needs a ticket too, which an old gateway cannot draw.
- A shard that stalls after the ticket turns the whole train `UNKNOWN`, and all contended work needs the ticket's shard.

So here every train ends in a try, and tickets only say whose try goes next. The queue is in a leader's memory, and losing it costs a retry. Safety rests on locks alone.
That makes the cheapest tickets sound, which the model had shown to be wrong as an *order*: the highest of the shards' own counters, as in Skeen's multicast.

The model also gave each gateway a ledger row and a floor. The home of the two-phase commit already was a ledger, with errands, a horizon and backups built on it,
and nodes must go on serving that protocol to the last release's gateways. So the home stays, and a try is a prepare that also says "commit me if all have me".
