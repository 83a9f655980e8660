# Checking the history of a hot key

## Problem

Under Zipf 0.99 the hottest key takes 8% of all operations. At 5,000 a second, a stall of half a second leaves 200 of
them overlapping, and every write with an unknown outcome overlaps all that follows. Those are the very runs that need
checking, and a search over orders is exponential in the overlap.

## Options

Correct histories of reads and writes from `simulate` in `internal/lab/check`, an eighth of them with unknown outcome. One
run each, on one core of an AMD EPYC. The search is Porcupine with a budget of two million steps, less on long histories.

| Operations | Overlapping | Search | By versions |
|---|---|---|---|
| 1,000 | 2 | 0.8 ms | 0.2 ms |
| 1,000 | 10 | 293 ms | 0.1 ms |
| 1,000 | 20 | gave up | 0.2 ms |
| 100,000 | 300 | gave up | 46 ms |
| 1,000,000 | 300 | not tried | 531 ms |

The first guess was that unknown outcomes were the cost, and that dropping them and cutting the history at quiet points
would rescue the search. With every outcome known it still gave up at an overlap of 20, and a stall has no quiet point.

## Choice

Shape the traffic so that every reply names the write that it saw. The check then needs no search: a write and its
reads form a block that nothing else can enter, and the history is linearizable unless two blocks must each precede the
other (Gibbons and Korach). Swaps chain blocks together, and a counter is one long chain.

This decided three things about the traffic:

- An order's swap uses `IFEQ` with `GET`. A bare "no match" says only what the key did not hold.
- Counters add one. Unknown increments then fill the gaps in order of their start.
- A cart is saved whole. Checking fields one by one would be fast too, but would pass a torn `HGETALL`. The price is
  that this traffic never changes a single field.

A nil from an expiring key can have several causes. The check tries the likeliest, and searches if that fails. On 120
histories of 3,000 operations with frequent expiry, 30 needed the search and all 30 finished.

The test compares the two methods on 30,000 small histories, two thirds of them tampered with. The search's budget
counts steps and not seconds, so a verdict does not depend on the machine.
