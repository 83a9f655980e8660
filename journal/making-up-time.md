# Repairs that fall behind, and mending that waits

Three faults of the [paced planner](one-scheduler.md). Figures are from the planner's model, unless they say otherwise.

## A pace without a notice

After a silent loss, five copies took 4.0 times the links' bound on an overloaded host, and the model said 2.1. The links' counters
showed copies arriving at about two thirds of the pace. A wave with a notice makes that up, since its rate is what is left over the time left. One without had a fixed rate.

| Option | Hosts keep their pace | They miss 45% of it |
|---|---|---|
| A fixed rate, half of the links | 2.1 times the bound | 3.2 |
| **A due time, and up to twice that rate to meet it** | 2.1 | 2.6 |

A higher fixed rate was not built: it would cost the p99 of every run that keeps its pace. The doubling is bounded because a
copy that no machine can take stays overdue for ever.

## Mending before levelling

Shards with three voters in a zone waited for minutes while a pool of empty machines was filled. The first guess was that levelling
used up the cell's credit for orders. It can, but a count of moves by rank showed the cause: a waiting move reserved only the
pool's lightest machine, which changes with every copy, and the others went on levelling.

| A waiting move reserves | About 1,200 shards are mended in | Moves to the pool for each |
|---|---|---|
| One machine | 215 s | 2.44 |
| **The pool, and the credit if it waited for that** | 98 s | 1.01 |

## The last large replica

With 40 MB replicas on 50 Mbit/s links, 4 of 40 waves ended after two thirds of the notice. In two, a shard waited for a third turn on one link
of the zone that it lacked: the test for crowding a zone counted only the line, as if all links could share one copy. It now counts the copies
under way, and one link. That cost 45 crowded shards against 40, in 1,920. In the other two, the model gives one source three copies at once, which a real source refuses.

## What `urgent_first` measures on a busy host

`thin-zones` gave 0.98 on a host with a load of 160. Its samples show the urgent shards mended 9 s after the second notice, and
all the rest after 33 s. But a node that stalls for a second takes a safe copy from each of its shards, and the measure runs to the last such sample.
