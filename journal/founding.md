# Founding a large fleet through one seed

## The problem

Machines wait at a seed and repeat `Join` until a `Welcome` comes, which lists their cell. With 2,060 of them the seed grew to
8.4 GB and `init` got no answer. The machines asked 10,000 times a second. Once the cluster existed, every `Join` that was
already on its way drew another `Welcome`, and those delayed the first ones, so that more `Join`s came.

## Options

| Option | Verdict |
|---|---|
| Answer each founder once | A lost `Welcome` would leave its replicas unfounded |
| Have the seed tell one machine of each cell, which tells the rest | A sixteenth of the bytes on the seed, but a second kind of founder, whose death needs handling. It happens once in a cluster's life |
| **Space everything that the seed hears and says** | No new message or state on disk |

## The choice

| Message | Spacing | At 2,060 nodes |
|---|---|---|
| `Join` while waiting | From 200 ms to 500 ms, a quarter of the time for which the seed lists a machine | 4,100 a second |
| The first `Welcome` | A cell at a time, since its members need each other and no one else | 34 MB or more, over 5 s |
| A repeated `Welcome` | 5 ms for each founder in the fleet | After 10 s |
| A member's visit to a seed | Every 20 s times the number of cells | 6 a second, from 100 |

The deterministic simulation founded 2,060 nodes with 2,093 `Welcome`s from the seed. Its tests in `fleet_test.go` hold the first three rows.
