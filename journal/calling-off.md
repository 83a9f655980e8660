# Calling a cut-over off

## The problem

A planned cut-over shuts the first region, ends its feed, and opens the second. Between the first and the last step, `import --abandon` may open the first again.
The two regions share only the feed's place, and [both could open](bugs/abandon-opens-both-regions.md).

## Options

| Option | Verdict |
|---|---|
| The shipper looks at the first region again just before it writes the end | The window gets shorter, and stays. It also does nothing for an `--abandon` after the end |
| `--abandon` always takes the feed's next segment, as a forced end does | Sound, but it needs the place. A bucket that is away is the likeliest reason to call a cut-over off |
| `--abandon` is refused once the end is sealed | Sound, but a first region whose second has just died could never open again |
| The second region only reads a mark that `--abandon` leaves | It needs no new right. But an `--abandon` after the second region has opened still succeeds |
| A seal in the cluster, and a verdict in the place | Chosen |

## The choice

The first shard keeps a record of the retirement, which changes only by compare-and-swap. A shipper writes into it which segment is to be the end, and `--abandon` that it is called off.
If the call comes first, no shipper writes an end, and the place is not needed. Otherwise `--abandon` must first create that end's verdict in the place, as the second region must before it opens.

The record is the one that a cut-over from Redis uses, so nodes needed no change and no format. The verdict is a new file, which older tools never list or read.

## Limits

Servers that ignore conditional writes, and followers of a copy or of 0.10, needed [more](bugs/both-regions-open-in-corners.md). Several followers of one feed may all take over, since an operator may want copies. `--accept-data-loss` overrides a verdict on either side.
