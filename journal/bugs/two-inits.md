# Two inits founded two clusters, and init exited before anything was stored

**Found by.** Model-made tests of founding and of power cuts.

**How it showed.** Three identical commands all exited 0, and the nodes ended in two clusters (test/faults/operating/two_inits.py). Founders that were killed just after `init` came back under new ids, and no shard ever served (test/faults/damage/init_not_durable.py).

**Cause.** The first seed to have enough machines ended the wait, and each command could see another first. The seed answered after its own save, before it had told any founder.

**Fix.** Once one seed has enough machines, `init` waits until all have, or for 2 s, and takes the lowest id. A command that comes second there succeeds too. It then waits until every shard has its voters, and fails if the seeds are in different clusters. Run on a live cluster, it no longer advises to start over.
Commands that were given different seeds still founded two clusters (test/faults/operating/two_inits_two_seeds.py). Each now first has the waiting machines pledged to it. If one is pledged to another, it releases its own and looks again (`admin/pledges.go`).

**What else was tried.** Waiting only in the command that had seen an unfounded seed. A model-made test of that fix ran a second `init` a second later, which exited 0 with nothing stored (test/faults/damage/init_again_not_durable.py). A node now says whether it still remembers the founders, as it does for ten minutes, and `init` then waits too.

**Cost.** `init` returns when the shards serve, and 2 s later if a seed is dead or unused. Repeated during an outage in those ten minutes, it waits for the outage to end. A waiting machine that the command cannot reach delays it by 3 s, and an interrupted command delays the next by up to 20 s. Nodes and commands of earlier releases give and ask for no pledges.

**Test.** `TestInitChoosesTheSameSeedWhicheverHasEnoughFirst` and `TestAFoundingEndsOnceTheFoundersHaveStoredTheirShards`, and `TestASecondInitWaitsOnlyForAFoundingThatIsUnderWay`, in `internal/ops/admin`.
`TestInitFoundsNothingWhileAMachineIsPledgedToAnother` there, and `TestAWaitingMachineIsKeptForOneFoundingAtATime` in `internal/core/node`.

A repeated `init` at first allowed for only one lost founder, and waited out its timeout with two. A model-made test of that fix found it (`test/faults/operating/init_again_waits.py`, `TestAFoundingIsStoredWithoutTheMachinesThatAreLost`).
