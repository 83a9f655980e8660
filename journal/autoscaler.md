# The autoscaler

## The problem

The status said how many machines each pool should have, and nothing bought them. A pool that dried up stayed empty, and nothing turned to on-demand machines before shards parked.
The danger is the other direction: a program that can end machines can end a cluster.

## Decisions

These come from argument and from a model of a cloud in virtual time (`autoscale/world_test.go`). Nothing here was timed.

| Question | Chosen | Not chosen |
|---|---|---|
| How do two autoscalers agree? | They do not. Each step is absolute, and follows from what both can see. What one remembers only makes it wait | A lease in the cluster. It would be lost with the shards just when machines are needed |
| How does a group shrink? | Only by ending a named machine that is empty | By lowering its size. The cloud then chooses, and an order that is filled at that moment costs a loaded machine |
| How is a doomed machine replaced at its notice? | The size counts leaving machines, and falls when an empty one is ended | To detach it from its group, as many tools for AWS do. `SIGTERM` is a notice too, and a machine that was only restarted would be an orphan for good |
| How is the return of a dry pool noticed? | Its order stays, and is the probe | To cancel and order again at intervals, which lowers sizes |
| When does the fallback start? | As soon as fewer than five spot pools stay | When a pool is known to be dry. That takes minutes, and a shard parks within a notice |
| Do anchors count as one of the five? | No | Yes. But the fallback's machines take anchors, so buying them would remove the reason to keep them |
| A machine that never joins | Its pool counts as dry, and it is left alone | To end it. With a wrong prefix or wrong names every machine looks like that, and all shards are healthy, so the whole fleet would go one by one |
| Which groups are ours? | Those with the prefix and a tag | The prefix alone, which the module's gateways share |

**The price.** If a doomed machine dies before it is seen empty, its group stays one larger, and the spare machine goes an hour later. Unfilled orders count toward `--max-machines`, so under a tight limit a dry pool can crowd out the fallback.

## A wrong guess

My first rule left dry on-demand groups out of the fallback. One that was half filled then had no target, and its machines would have been given back during the drought. Now it keeps its target, and the next group is filled as well.

## What a second reading found

A model-made reading by a tester, also against AWS's reference, found three faults. Seeds were compared as text, so one that was given by name could be drained.
Two nodes on one host counted as one, so the machine would have been ended when the first was empty. And in a group of several zones, AWS may answer a removal by ending other machines to even the zones out. Such groups and hosts are now refused.

## The drought

`go test ./scenarios -run Drought -drought 10m`, once: two of six pools were reclaimed and stayed dry for ten minutes, and one of two autoscalers was killed. No write of a steady client failed, and it ended with the on-demand machines that it began with.

## Lost seeds

The Terraform module's seeds are single instances with fixed addresses, in no group. So nothing replaced a dead one, and the module had no on-demand group to fall back on either.

| Option | Verdict |
|---|---|
| A group of one for each seed, whose template names its network interface | It would keep the address. But a fleet of release 0.9 would have to give up its seeds to get there, and their termination protection is what keeps a renamed module from destroying everything |
| The autoscaler stops and starts the instance | It would keep the address too. But that erases a disk that the cluster may need, and takes the right to stop any seed |
| **An empty on-demand group in each zone, and a stand-in for each seed that is missing** | Chosen. It only adds, and the stand-in goes by the usual rule once the seed is back |

The autoscaler stores nothing, and the cluster forgets a dead machine after ten minutes. So the number of seeds is that of its `--seed`s.
It counts machines and not addresses: a seed that its own group had replaced, or that is reached through another address, would otherwise get a stand-in for good.

**A stand-in takes the anchors, and not the address.** It also silences `SpotkvOnDemandLost`, so five seeds could have died one by one unnoticed. `SpotkvSeedLost` fires until an operator has replaced the seed.

## A third reading

Another model read the AWS driver against the API's reference and the user guide.

- The library repeated a termination whose answer was lost. AWS does not promise that a repeat leaves the size alone, and a size that is too low costs a machine of its choice. Changes are now sent once, and the next round looks first. Two autoscalers can still both end one machine in the same instant.
- A machine whose root volume was being replaced counted as missing.
- AWS may suspend a group whose launches have failed for a day. Its order is then no probe any more, and the pool stays dry until an operator resumes the group. That is not mended.
- The filter, the paging, a group that is being deleted, the refusal at the minimum and the cooldown are as the driver takes them.

## Not built

A driver for Kubernetes.
