# Measuring what users send

## The problem

An independent load found that release 0.9's tail was five times the first version's in the calm. No benchmark of ours showed it.
Ours gave each request a connection to itself, while common libraries put requests that are due together on one connection, where they must apply in order.
And we compared each release only with the one before it.

## The traffic

| Option | Verdict |
|---|---|
| Let requests fall due one by one, and gather those that wait | At 6,000 a second none waits unless the generator is late. The batches would measure the generator |
| Gather each millisecond's requests | It adds half a millisecond to every latency, and the batches' size would depend on the rate and the gateways |
| **One to four requests fall due at one moment** | The same shape at any rate. Nothing waits in the generator |

Every size is equally common, so the mean is 2.5, and 40% of the requests are in a batch of four. The rate of round trips is lowered to keep the operations a second.
A probe goes alone, so that its wait is its own shard's.

A transaction is a `MULTI` of two writes on different tags, drawn by the same Zipf. It takes 5% of the writes. That share is a guess. It is above 1% so that it shows in a p99.
Its writes go into their keys' histories with the transaction's outcome. So a transaction that is refused but applied, or acknowledged but lost, fails the run. A reader that sees half of one does not: the audit and the simulation check that.

With `pipeline: 1` and `transactions: 0` the generator makes the same draws as before, in the same order.
`spotkv traffic` and the upgrade's test keep that traffic, because fault tests with limits are built on them. The command has flags for the new.

## Scenarios that keep the old traffic

CI plays these, and their limits were set with one request a round trip. Each says so in its file. Take the setting out once the scenario passes without it.

| Files | Stage |
|---|---|
| `small/_small.yaml`, and so all of `small/`; `small/chaos.yaml`; the three boxes of `boxes_test.go` | `small_scenarios` |
| `counted/cell-storm.yaml`, `counted/cell-overload.yaml` | `busy_cell` |
| `testdata/ticks.yaml` | `scenarios` |

`wave.yaml` keeps it too. With the new traffic, one run on 32 quiet cores had a worst p99 of 52 ms for reads and 49.7 for writes, against its limit of 50. The calm before had 17.
That run is `wave-pipelined.yaml`, which the other scenarios now extend. None of their limits was changed, and they were not played. `calm.yaml`, with its 10 ms, will fail.

The demo has the new traffic. Four runs on two quiet cores each passed, with no error and stalls of 76 to 239 ms against a limit of 2 s.
