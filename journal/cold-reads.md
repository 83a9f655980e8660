# Filters apart from indexes

## The problem

With data 60 times memory, a `GET` of 100 bytes read files 2.7 times. The cache is 3/16 of memory, so 0.3% of the data. Index blocks were 2.5%, nearly all of it filters.
So each table on a lookup's way cost a read of its index, and the last one a second read.

The same small parts, of 160 KB, made the manifest of a 1 TB node up to 890 MB, and its start 16 s.

## The idea

Reading a filter from the disk costs as much as reading the block that it might rule out. It is only worth having in memory. The rest of an index is 0.16% of the data, and fits.

| Option | Why not, or why |
|---|---|
| Pin the newer tables' whole index blocks | The oldest table still costs two reads, and any other large one a third. On paper |
| Merge a shard once its lookups have wasted what that costs | It would take a day at a dense shard's rate of requests. On paper |
| Enter a tag with one row in the filter once, not twice | Halves filters for plain keys, but a tag's other keys then always pass. Not built |
| Keep each table's parts in the table, and load them on demand | Mends the start, and adds a level to a cold read. Not needed, once parts are 17 times larger |
| **A block for each large filter, used only if it can be kept** | A lookup costs at most one read in each table. The cache takes all indexes, and then filters from the smallest table up |
| **At most two tables without a filter in a shard** | Needed too: tiers of six leave up to five large tables. These merges have no urgency, so they take only what is spare |

Rows now give way to indexes and filters, down to an eighth of the cache. Before, an index had eight lives in one clock with the rows.

## Figures

`BenchmarkColdGet`: 16 shards grow to 50 MB, and then a third of their keys are overwritten. The ranges are over six moments, with all merges done. These are counts, of one run each.

| Values; data over memory | A key that is there: before; after | An absent key | Bytes merged for each that was added |
|---|--:|--:|--:|
| 100 bytes; 15 | 1.6–2.3; 1.0–1.8 | 0.5–2.3; 1.0–2.1 | 2.7; 2.8 |
| 100 bytes; 60 | 1.9–6.1; 1.3–1.8 | 0.9–7.1; 1.4–2.0 | 2.7; 5.0 |
| 1,000 bytes; 15 | 1.0–1.1; 1.0–1.1 | 0.1; 0.1 | 2.9; 2.9 |
| 1,000 bytes; 60 | 1.5–1.9; 1.1–1.4 | 0.3–1.8; 1.0–1.6 | 2.9; 3.6 |

The price is more merging where memory is short, and up to a read more for an absent key where part of the filters would have fitted.

`BenchmarkDenseStart`, with the longest manifest that a store can have, on a shared machine:

| | Small parts | Large parts |
|---|--:|--:|
| Before | 26 s | 4.0 s |
| Each layout checked once, edits decoded four at a time, and a rewrite at three times the first batch in place of eight | 7.6 s | 1.3–1.6 s |

Those three changes were not timed apart. In the profile before them, checking the same layouts at every edit was 30%, and decoding 41%.

## Not solved

Beyond about 100 times memory the indexes do not fit either, and each of the two tables may cost two reads. A bad index block now costs a sole copy up to 2.7 MB of rows, though there are 17 times fewer.
The run of 30 million keys on five real nodes was not repeated, for want of disk.
