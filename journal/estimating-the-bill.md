# Estimating the bill

A new user could not size gateways from the manual, and its table of machines left out traffic between zones, which can be half of the bill. `spotkv plan` now prints both.

## Options

| Option | Verdict |
|---|---|
| A fixed amount of data for each node, as the manual had: 24 GB | It hid the largest lever. 200 GB took 50 machines at $1,200. By disk and processors it takes 12 at $500 |
| The user names a type of machine | It leaves them the hard part |
| **The cheapest of a short list, for each role** | Chosen. The list is in a file that the user can replace |
| Prices from the cloud's own service | It needs credentials and a network, for a rough figure |
| CPU as a curve over each node's load | Truer, since an operation takes 880 µs on nodes that serve 300 a second, and 79 at the peak. But we have only those two ends. The plan takes the dear one, so it errs high for dense nodes |

## Where the costs come from

From [the full fleet's run](where-the-time-goes.md): 879 µs an operation in all. Its 256 gateways were 46% busy, which is 200 µs, and its 60 on-demand nodes 60%, which is 60 µs. That leaves 620 for spot nodes.
The bytes between zones are the quiet calm's 1,527 in `bench/mainjob`. The price of `m6gd.large` was looked up. Those of `i4g` are recalled, and so is taking the same discount for spot.

## What it showed

Density saves $31,000 of Larkfield's $83,000, and then **traffic between zones is nearly half of what is left.** Halving the stored bytes saves only $5,500 more, since processors then set the fleet's size.
I had expected compression to halve the machines. It does that only for a store with little traffic.
