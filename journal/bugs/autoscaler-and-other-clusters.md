# The autoscaler bought machines for another cluster

**Found by** two model testers, on real processes and a mock of AWS.

**How it showed.** The prefix `spotkv-` also matches `spotkv-dev-`. The autoscaler doubled that cluster's spot groups, and bought a lost seed's stand-in there.

**Cause.** A prefix chose the groups, and one known node in any of them vouched for all.

**Fix.** A group is managed if it has a node of this cluster, or the label of a group that has. The Terraform module sets the label. An empty group shows nothing by itself, so without labels it is managed only while no spot group looks foreign.

A label with the cluster's id was the advice, but the groups exist before `init` draws that. A flag with the name would be one more thing to get wrong, and the nodes already show which label is right.

**A wrong guess.** At first any group with only unknown machines raised the doubt. A second autoscaler then took the first one's booting stand-in for another cluster's, and gave up the fallback.

**What a tester of the fix found.** An unlabelled cluster with no spot machine was adopted if its groups came first by name, since only unproved groups were compared with the first (`autoscaler_adopts_a_resting_cluster`).
And an autoscaler that started in a drought, with no node in any group, could not tell its label, and bought no fallback (`autoscaler_restarted_in_a_drought_buys_nothing`). A prefix that is a label and a dash now says which.

**Cost.** Without labels, an autoscaler that starts while a whole spot pool boots leaves the empty groups alone until one of that pool's nodes has joined.

**Test.** `TestOnlyThisClustersGroupsAreManaged`; `autoscaler_buys_for_another_cluster`, also with `UNTAGGED=1`, and `autoscaler_grows_a_foreign_group`.
The first check's mock now has the module's new tag. The second allows the exit status with which a rehearsal names the groups in doubt.
