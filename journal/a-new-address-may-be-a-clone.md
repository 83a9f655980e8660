# A disk at a new address may be a clone

## The problem

[Clones that nothing tells apart](bugs/clones-overwrite-the-last-writes.md) elected beside their originals, which then lost their last writes. [Two earlier attempts](clones-and-the-last-write.md) let the clones elect,
and tried to have the originals notice afterwards. The second halted shards beside one ordinary copied folder, and was taken back.

## Why no rule after the election is enough

Take two pasts. In one, five voters lose power, and return at new addresses. In the other they are cloned, confirm one more write, and are switched off, and the clones start at those addresses.
The five running processes have the same disks and hear the same in both. If they serve in the first, they serve an old value in the second, whatever the originals do later.
So either the first waits, or a read is wrong. The earlier attempts took the first past's service as given. That was the wrong guess.

## Options

| Option | Result |
|---|---|
| Let clones elect. Originals set their last writes aside, and a majority of such reports halts the shard | Not built. Old values are served until the originals return, and writes that the clones confirm are lost. It also needs a stored tail, a count that outlasts a twin's giving way, and a way to get the writes back |
| A new address draws a new seal | One new address after a power loss would keep its shards down, since [a copy and two reverted disks](bugs/copies-beside-a-reverted-disk.md) are a majority. A crash and restart of a container would lose its proof too |
| The same, but only where no fact can be read | It has the same price there. And facts that can be read may be cloned: the machine that ran the tests has a volume with the serial number `overlayblk` |
| **A new address makes the disk count as old, unless it is proved to be no clone** | Chosen. The terms already counted such a clone as one of two reverted disks. The node now enforces that number |

The chosen rule needs no new format. Every release reads a vote's "old disk", and the suspicion is a flag in the node's own record, which older releases pass over. So it protects snapshots of 0.9 from the first start on.

## What proves that a disk is no clone

| Proof | Why |
|---|---|
| The run marker, or a stop's number, is in `/dev/shm` | No image has it, and only one start finds it |
| The last start recorded a cloud's instance id and a volume's id | A clone is another volume or on another instance, so its seal would have changed |

A DMI UUID or a network card is no proof, since a hypervisor can keep both for a clone. An instance id alone is none either: clones can be attached to the same instances.

The suspicion must outlast a restart, since the node stores its new address at once. A planted bug forgets it.

In all else the node acts as on a copy: it grants no claim, and its progress is not held against its original. It does claim its own stop record, so one node that moves resumes as before.

The first form had two flaws, which a model found by reading it again:

- It took the facts from the store's file. A snapshot of 0.9 gains those at its first start, so a clone whose first start failed passed for identified at its second. The node's record now says so, beside the address that it is about.
- A disk under suspicion gave way to any twin, even to a known copy of itself. It now does so only to a twin that is under no suspicion. Two suspects both stay until a majority or an operator decides.

A model tester then found a third, on real processes (`clones_resume_on_empty_witnesses`). The suspicion ended once no replica waited to be admitted, so a machine with no replica was never under it.
Where most machines are empty, those granted the clones' claims, and old values were served. An empty machine now stays under suspicion until its planner says that every shard serves.
That fix also took any run marker as proof, for the sake of empty machines. The tester saw that a clone can write its own, and crash before it has stored its record (`TestAClonesOwnRunMarkerProvesNothing`). A marker now counts only through the replicas that it resumes.

## Why a suspect grants no claim

The same tester showed a price (`two_new_addresses_stop_an_orderly_reboot`). Nine machines reboot in order, a zone stays away, and two of the six have new addresses. Each claim needs all five others, so those two never resume, and neither does anyone else.

Counting two suspects in a claim was weighed, and is unsafe. Stop nine machines, and clone X, Y and Z. Start these two sets, each out of the other's reach:

1. X, the clones of Y and Z, and three more. This is the tester's story, so it would serve.
2. The clone of X, Y and Z, and the last three. It has one new address, and resumes by the present rule.

A shard with X, Y and Z as voters then has a leader on both sides. So the first set waits for the absent zone, or for `--trust-copy`.

## Cost

Where three of a shard's five voters reboot together and all get new addresses, the shard waits for `--trust-copy`, unless a cloud identifies their disks.
That is a whole Kubernetes cluster that reboots without `--cloud`, or on disks whose serial number a node cannot read, and machines that get new addresses by DHCP. One or two new addresses heal as before, if all machines return.

The chart's spot pods cannot be given that flag, since a changed pod starts empty. They need `recover --accept-data-loss`, which brought back all 60 keys of six such processes in one run.
A command that gives the operator's word to running nodes would be better, and was not built.
