# The audit sets its keys up patiently

`TestGivenUpWrites` failed once in CI, before its first fault. Filling both priority queues got `UNKNOWN shard 63 has no leader; gave up after 2.5s`.

## The cause

Each queue was filled by one `ZADD` of 20,000 members. Every replica applies that in one step of its loop, which takes 10 to 50 ms of processor time.
On a starved machine the step lasted up to 500 ms. The others then took the leader for dead, and the write began again under the next one.
That is the [open bug](../bugs/unknown-under-overload.md) of a starved leader with a large command, which `large_command_unknown.py` shows. The answer was right, and the write may land later.

| Where | That `ZADD` |
|---|---|
| A quiet machine, with `--slow-disk` | 0.11 to 0.18 s |
| The cluster on two cores | 0.2 to 0.35 s |
| On two cores, beside 12 spinning processes | 0.4 s to beyond the hold. 4 of 24 got `UNKNOWN`, two with CI's words |
| CI's five stages side by side, with 200 to 400 threads ready on 32 cores | 0.6 s to beyond the hold. One failed with CI's words, in a cluster without `--slow-disk` |

My first guesses were wrong: the cluster's first transfers of the lead, and the slow disk. The lists, which are filled at the same moment, never failed, and the failure came as well in a cluster that had run for a minute.

The later "torn value" followed from the empty queue: `ZPOPMIN` gave an empty array, for which the check has no version.

CI starved the machine more than it meant to. The stage `upgrade` compiled three other releases just as the clusters started, two of them with `-trimpath`, for which Go's cache had not even the standard library.

## The change

The test was wrong to judge the time of its set-up, since CI's part of the audit is meant to judge no latency.

- Whatever sets keys up at one try now goes by a [patient](../../docs/gateway.md#waiting-through-outages) connection, as does a read-back that had one try. It is sent once, and any error fails the test.
  Two set-ups had allowed five errors each, and now allow none. A failed set-up ends the test, so that no false finding follows.
- A queue is filled a thousand entries at a time, to the same length. Beside the 12 spinning processes all 24 such fills succeeded, in at most 5.7 s. As one patient command all succeeded too, but took up to 28 s.
- `TestTheReleasesCompile` lets CI compile the other releases before any cluster starts.

The faults, the traffic and every check of the record are as before. The scenarios load their data in small batches, which they retry, so they lack this weakness.

The same starvation once gave `UNKNOWN … lost two nodes in turn` to the endless script of `TestGarbageOnEveryPort`. That check stays as it is.

**Checked** by a model that did not write the change. It is as strict: only set-ups and one read-back became patient, the queues have the same length, and no error is allowed where some were. The count of shards is left open only in clusters that are told to split.
