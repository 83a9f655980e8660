# The defaults of the chart, the package and the module could lose data

**Found by** model testers, by reading and from a Terraform plan. None was seen on a real cloud.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a total loss, Argo CD would found an empty cluster | To a renderer every run is an installation | The job is rendered only where `lookup` works, as in `helm install` | `test/deploy/run` |
| A large cut of `spot.replicas` stopped all surplus pods at once | No disruption budget covers that | An admission policy refuses a cut by more than one | `test/deploy/rollout.py` |
| Quick cuts by one did the same | The policy saw each cut alone | It takes the nodes' pods as parameters, and refuses a cut while one is leaving, or the last cut has yet to take effect | `test/deploy/rollout.py` |
| The package's node heard no notices | It started with a pool and zone, and no cloud | Its settings do not start a node until `cloud` is chosen. `none` is a choice | `TestPackagedSettings` |
| Replacing `spot_types` planned to destroy all nine groups | Each group is keyed by its type | The plan fails while a dropped group has machines | `layout.tftest.hcl` |
| `FENCE_NAME` was an address | No boot script named the node | The module's and the manual's give the instance's id | `layout.tftest.hcl` |
| Every client could reach the HTTP port, which has no TLS | One list of addresses served both ports | It is open to operators and `monitoring_cidrs` | `layout.tftest.hcl` |
| The chart had no way to give the HTTP port a certificate | It mounted none, and probed in the clear | `httpTLSSecret` | `test/deploy/run`, which only renders it |
| Passwords crossed the network in the clear | The chart's TLS was off by default, and the module had none | The chart needs both certificates or `allowPlaintext`. The module needs `tls`, true or false | `test/deploy/run`, which only renders and mocks them |

**What else was weighed.** A check in the chart's templates would miss Argo CD and `kubectl scale`. A package that guesses its cloud would ask a metadata service unbidden. `prevent_destroy` would also bar removing an empty group. With TLS on by default, a running fleet's next spot machine would fail to boot for want of a certificate.

**Cost.** Each needs a step of some operators, which the changelog lists. A pod that hangs while it leaves, as on a dead machine, holds up cuts until it is removed.
