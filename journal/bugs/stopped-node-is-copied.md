# Without standbys, a node that stopped by SIGUSR1 was copied away and back

**Found by** a model tester, on real processes (`stopped_node_is_copied_without_standbys`).

**How it showed.** In a cell of five pools, a node with 30 MB was away for 12 s. It lost all its replicas, and then received 31 MB.

**Cause.** The planner waited for such a node only once a standby had taken its place. A voter without one was dead after 5 s.

**Fix.** Where a shard has no standby, a voter that said it would return counts as missing, and not as failing, for the two minutes that a reboot may take. The rule for missing voters then applies: it is replaced at once if the shard is down to three.
The wait also ends if a new machine joins its pool.

| Option | Why not |
|---|---|
| Wait ten minutes, as for a standby | That wait costs a shard only its sixth copy. This one costs its fifth, and five voters rank above bytes |
| Copy it away at once, and keep the stopped voter as a learner | The whole node would still be copied once at each restart |

**Cost.** Such a shard has four voters for up to two minutes, if the node never returns. It then outlasts the loss of one more voter, and not of two at once.

**What is left.** Without standbys, a node that is away for over two minutes is still copied away and back.

**Test.** `TestAVoterWithoutAStandbyKeepsItsPlaceThroughAReboot`, and the script.
