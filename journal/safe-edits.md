# No edit of the module or the chart erases machines

## The problem

A model-made tester applied the Terraform module to moto, a mock of AWS, and planned small edits. The same three subnets in another order erased all 5 seeds and moved all 9 pools. `data.aws_subnets` returns them in a changing order, so that needs no edit at all. A new name deleted all pools, and a lower count three seeds.
The module's own test used Terraform's mock provider, which cannot see a replacement. Its one guard looked up the groups of a dropped type, and made the first plan fail under `depends_on`.

Reading for the whole kind found three more:

- A lower `machines_per_pool` lowers each group's maximum, and AWS then ends the surplus in all pools at once.
- Under `depends_on`, a plan may not know the VPC, and then replaces the security group.
- A renamed call destroys everything, and no `lifecycle` block applies, since the old call's configuration is gone.

## Options

| Option | Why not, or why |
|---|---|
| Key seeds and pools by zone, as the report advised | Zones come from a data source, so `for_each` fails when the subnets are made in the same plan. `moved` blocks take only constants, so no block could move 0.9's `seed[0]` to its zone |
| Sort the subnets | Alone, it erases the seeds of every 0.9 user whose list is not sorted |
| Pin the first order in a `terraform_data` | The first plan after 0.9 would pin whatever order it got |
| A guard by data source for each harmful edit | That is what failed under `depends_on`, where it is read only during the apply. It also covers only the edits that someone thought of |
| **`prevent_destroy` on seeds and pools, and `ignore_changes` on their subnets** | Chosen. It covers any edit that replaces them, also by a future provider. Addresses stay as in 0.9, so there is nothing to migrate |

The fear with `prevent_destroy` was that a wanted removal needs `terraform state rm`. It does not: once the operator has deleted the machine, the refresh drops it, and the plan passes. The price is that `-replace` and `terraform destroy` need that step first.

For the renamed call, a token in the state and a tag on the groups was designed, but it rests on a data source again. Termination protection is AWS's own refusal. The seeds depend on everything else, so Terraform tries them first, and destroys nothing. That plan is not refused, and its apply makes some unused resources before it fails.

**Seeds stay bare instances.** A group of one with a fixed network interface would replace a dead seed by itself. But each 0.9 seed holds that interface, so every group would fail to launch until its seed was ended, and a mock cannot show what AWS then does. An alert tells of a dead seed, and an apply replaces it at its address.

A boot that fails now tries ten times and powers off. A seed tries for ever, since a stopped seed would never run the script again.

`mount-disk` still uses one disk, and now says so. Striping needs `mdadm`, which a machine in a private subnet may be unable to install, and could not be tested here.

## The chart

Helm applies objects one by one, so an edit that the API server refuses is half applied. `templates/upgrading.yaml` looks at what is installed, and refuses first. The admission policy now covers the on-demand nodes too: a cut from five to two stopped three at once.

`helm rollback` to the first revision still makes the founding job again. A hook cannot replace the job: with `--wait`, it would run only after the pods are ready, which they are only after the founding.

## Tests

`test/deploy/module_edits.py` starts from 0.9's module, and `chart_edits.py` fails if a value has no edit. Neither has met real AWS or a real kubelet.
Moto cannot launch from a changed template, refresh a group, detach an ended machine's interface, or protect a machine at its launch. So the test grows no group, never replaces the backup machine, and does the last two itself.
The last of these first looked as if the provider lifted the protection before a destroy, as its releases from 4.16 did for years. A trace of 6.46 shows that it does not.
