# Random members and keys

## Problem

Members lie in the order of their hashes, and a draw took one of the eight that follow a random position. A worker that scans a set and removes what it
gets leaves the rest crowded at the end. Nearly every draw then gave one of the same few, and `SPOP` of 50 out of 500 read 114 million deleted rows.

## Options

| Option | Why not, or why |
|---|---|
| A counted tree over the positions | Exact, but more rows for every `SADD` and `HSET`, and existing sets have none |
| Read all members | Exact, and costs the whole for each `SPOP` |
| Read on from a random position until the members seen are that stretch's share | Exact for any spread, but by estimate the square root of the size even for an even one |
| **Read equal windows in random order, until they hold 16 members and three quarters of their share** | Chosen. The count is known, so a shortfall shows that the rest are crowded elsewhere. The same code draws keys, with `SCAN`'s steps as its reads |

It is not exact. With 20,000 members, of which some are crowded in a hundredth of the positions, over 5,000 draws:

| Share that is crowded | 0 | 0.1 | 0.2 | 0.3 | 0.5 | 1 |
|---|--:|--:|--:|--:|--:|--:|
| Share of the draws that they got | | 0.03 | 0.05 | 0.18 | 0.69 | 1 |
| Rows read for a draw | 21 | 25 | 53 | 2,276 | 10,979 | 14,905 |

A draw widens its windows after 16 of them. After 256 it read a quarter of the rows in the last column, in three times the windows, and a window is a round trip for `RANDOMKEY`.

## Deleted rows

Eight count as one row of work, so a long run of them moves a request to the large lane. That was not enough: an idle node never checkpoints, and with 500 members left
of a million each draw took 25 to 30 ms for good. Deletions that scans keep passing now bring on a checkpoint, and on disk a merge. The first hundred
draws then averaged 2.4 ms, and later ones 0.4 ms.
