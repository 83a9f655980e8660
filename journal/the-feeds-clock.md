# The feed's clock

## The problem

Changes were dated by the cluster, but segments, bases and `now` by whichever machine ran the tool. Readers compared the two. Model testers showed six ways in which that [lost writes with an exit status of 0](bugs/feed-has-two-clocks.md).

The cluster's date is no simple cure, since it follows the wall clocks. It is a running time, which is never stepped, plus a *lead*. Each founded cell has its own of both.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How does the shipper learn the time? | One read a round for each founded cell, from a shard that changes each round. A fetch vouches for the last reading before it | A date in each page. It is more exact by the leaders' skew, but nodes of 0.10 send none, so an upgrade would need both ways |
| What does a step of the wall clocks do to the feed? | Nothing is rewritten. Each change and header has its lead, and readers convert | A gap at each step, as the tester advised. It is simpler, but stops every consumer and the second region though no change is missing |
| What is `now` to a reader that has only the place? | The segment after the next is cut after the command began, so its latest date is a bound. That takes about three seconds | The reader's own clock. A seed for `changes`, which is meant to need no cluster |
| When did an undo begin? | The cluster's clock, less the time since the command started on the monotonic clock | The bound above, which is up to two seconds late, and would again take later writes. A dry run without a seed still uses it |
| A transaction's date | Its earliest part's, which is its commit | The latest part's. That can be after the reply |
| How does a second region keep lifetimes? | It ties the two running times when it loads a base, and its shards read dates by the lead of that moment | To shift all keys at each step, which rewrites the cluster. To convert by the present leads, which is the bug |
| What if that tie was made with a wrong clock? | It loads the base again once the present dates fit each other better than the tied ones, by over a second | To keep the tie. Every later lifetime would be wrong for good, where 0.10 spoilt only those of the base |

## Wrong guesses

**"A lead changes only when wall clocks are stepped."** The first version converted all the past to the latest lead. But a lead also rises when a whole cell reboots and cannot count its downtime.
A model tester found within twenty minutes that an undo then deleted 30 of 30 good orders, where 0.10 was right. The nodes could tell the two causes apart only by agreeing on a second number, and a shipper only while it watches.

So the feed does not try. A right lead never falls. The shipper keeps the *epochs* of each cell's lead, and readers believe the heaviest series of them that never falls and ends with the present one.
With right wall clocks no date ever moves. Otherwise a date is off by no more than some clock was.

**"A dip is an epoch below its neighbour."** The second version mended dips and peaks one by one. Clocks that went an hour ahead and then an hour behind moved all the earlier past by an hour. `feed_meets_clocks_and_places` showed that in its first run.

**"The present lead is right."** A cluster may be lost while its clocks are behind. A restore then dropped 50 of 50 sessions. After a recent fall to a lead that the cell has never had, expiries now go by the higher one.
That rule first looked only at the last step, so a further one of two seconds undid it. It now takes the highest lead of the last day.
It also made followers load without end once clocks had been set *right*: each load took the doubted lead, and the check for drift refused it. A follower's own clock now settles the doubt.

**"A segment's latest date is never before its cut."** A shipper that starts during an outage has read no clock, so `now` was taken for a moment long past. Such a segment now says so, and readers wait for another.

**"One pair of dates will do for all cells."** With one cell's clocks five minutes ahead, `now` waited for the slowest cell to pass the fastest. A header now has a pair for each.

**"Ten seconds of drift are harmless."** A reboot of six seconds made every later lock of six seconds vanish in the second region. The bound is now one second, and in doubt a follower chooses the longer lifetime.

**"`latest` needs no date."** It took all that had been shipped. But shards are fetched at different times in a round, so 10 of 10 restores had a later write without an earlier one (`latest_is_no_moment`). It cuts again where the feed is complete.

## What it costs

- One byte or a few in each change, and one small read a round.
- `--until now` takes about three seconds, and took about one.
- After a lasting step, a follower encodes each record anew until its next base. That was not timed.
- A second region loads a base again when either side's clocks are set right by over a second, or the first region is down for that long without counting it.

## What is left

- Below cluster format 9 no lead is stored, so a step of the nodes' clocks acts as in 0.10 until the upgrade ends. Nor can a segment say that its shipper has read no clock. A wrong clock on a tool's machine does no harm at any format.
- While the clocks are behind, `--until` reads its time by those clocks. The command says that they were set back.
- The line in which a live export shows its lag goes by its own clock. It decides nothing.
- [Writes that are closer than the leaders' clocks agree](bugs/restore-orders-by-leaders-clocks.md).
