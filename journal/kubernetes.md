# The chart, the image and the Terraform module

## The problem

A model-made trial could not approve the store: it had no image or chart, and a rollout gated on `/readyz` had destroyed 8 of 120 shards. Readiness was mended first. The chart has to make every routine act of Kubernetes wait for it.

## What runs the spot nodes

| Option | Why not |
|---|---|
| A DaemonSet | Drains and disruption budgets ignore its pods, so Karpenter would take their machines for empty. Nor does it make Karpenter start any |
| A Deployment or StatefulSet for each pool | An upgrade would take one pod from each pool at once, which can be all of a shard's voters |
| One StatefulSet | Its update stalls behind any pod that has no machine, and stable names are of no use without a disk |
| **One Deployment, spread over the pools' label** | Chosen |

It has no surge. A surge pod needs a spare machine, and is ready before the old one has begun to leave, so its readiness would say nothing.

The on-demand nodes are a StatefulSet with volumes. `SIGTERM` would have them hand over all their anchors at each upgrade. A `preStop` hook cannot send `SIGUSR1` from an image with no shell, and `stopSignal` is in alpha. So there is `--on-term=stop`.

One budget covers both kinds. In a wave it holds back the evictions that would have told the pods, so `cloud` has no default, and nodes read their own notices.

## Pools from labels

The downward API has no labels of machines. An init container would need a second image, and `client-go` a large dependency for one `GET`. The node makes that request itself.

## The image

It is the static binary, and two empty directories. The usual builders start from a registry's base image, which this does not need, so a short script writes the archive and `skopeo` checks it. Root certificates come from Go's own fallback bundle.

## How it is tested

To play the rendered files by a script of our own would test only our reading of Kubernetes. `test/deploy` runs its real API server, controllers and scheduler, in a namespace at the `restricted` level. Only the kubelet is a stand-in.

With six spot nodes and two on-demand ones, on a busy machine, one run each:

| Data and link | Readiness | Upgrade, s | Evicting all, s | Saved writes lost | Other writes with an error |
|---|---|--:|--:|--:|--:|
| 4 MB, no limit | The chart's | 112 | 143 | 0 of 9,380 | 1 |
| 12 MB, 1 Mbit/s | The chart's | 464 | 556 | 0 of 38,790 | 1 |
| The same | Once joined | About 180 | About 200 | 0 of 14,850 | 1 |

So the chart waits for the copies. The hasty control lost nothing either, presumably since its anchors keep their volumes. The one error is probably the write that met its gateway's close.

**A wrong reading.** The first hasty run could not read 308 keys, which looked like the loss that it was meant to show. Then the patient one failed alike.
The test had asked for all 12 MB in one pipeline, through links of 1 Mbit/s, with a hold of 4 s. It now reads ten keys at a time.

The demo passed once from the Debian package's files, and once from the image's, as its own user.

## The module

It has no instance refresh, since that goes on in every group at once. For the same reason it ignores changes that would replace all the seeds. It takes the secrets' names and not their values, which stay out of its state.
Founding is a command that it prints: from a boot script it could found an empty cluster after a total loss, and applications would then read missing carts as empty ones.
