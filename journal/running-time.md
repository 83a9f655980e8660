# Running time

It replaces [the agreed time](agreed-time.md), its ceiling and `spotkv trust-clocks`.

## The problem

Lifetimes and deadlines are durations, but were stored as dates. The agreed time followed most wall clocks, and a ceiling kept expiry from
following their jumps. Each rule tried to tell a jump from a correction, which nothing can, and five open bugs were left that had no fix in that design.

The ceiling also assumed that a raw counter never gains time, so the highest in a cell won. At `ce999f9`, in `one_counter_jumps`, one machine of six
leapt by two hours: 30 of 120 live keys were deleted, and all 12 shards were two hours ahead for good. Beyond the year 2157 Go's times lose their
monotonic reading, so one wall clock did the same.

## The design

- **One time for each cell,** which runs by the raw uptime. Rows, the log, deadlines and notices are on it. It starts from the stored scale, so no row changes.
- **A gap counts only once others bear it out.** A pause, a restart and a leap look alike from inside, so they are one case. Downtime is a gap too: its
  length comes from the uptime if the kernel is the same, and from the wall clock if the kernel says that it is synchronized.
- **The date is that time plus a lead,** which a majority of wall clocks sets. Commands convert at the edge.
- **Frames carry the running time where they carried the wall clock.** Earlier gateways and nodes take the median of that field, so they follow it with no second clock kept for them.

## Options

Most were decided by argument. Only what has a number was run.

| Question | Options | Choice |
|---|---|---|
| Whose time wins? | The highest, as the ceiling did. A majority of the cell. The second highest | The highest is the bug. A majority stops in a cell that has lost half of its machines, which was the open bug of late expiry, and lets restarted nodes drag the others back. So two peers must have reached a time |
| How does a node learn that it is ahead? | One-way readings with a holdover. Round trips | A late frame looks like being ahead, which is why holdover was needed. A round trip bounds a peer's time from both sides, and needs no memory. Frames now only prompt a census |
| What does a leader do in a gap? | Keep a low and a high bound, and end lifetimes by one but start them by the other. Hold writes | Two bounds were most of the old code. Holding costs one round trip after a stall of a second, and leaves one time |
| How do dates come back the same? | Store the date beside the lifetime. Round the lead to whole seconds. Steer | The first changes every row. The second is up to half a second wrong. Steering by up to 500 ppm keeps the lead at zero: with counters 200 ppm fast for 20 minutes it did not move, and without steering it did |
| Use the monotonic clock, which a daemon keeps right, and steer nothing? | | A daemon slews by up to 8% to mend a jump, so a jump of all clocks would shorten lifetimes again |
| One time for all cells? | Yes, by gossip. No | A cell that caught up would end the lifetimes that had begun meanwhile. So a script across cells judges each key by its own cell's time |
| Count a downtime later, when the kernels become synchronized? | Yes. Only at the start | For the same reason only at the start. Otherwise locks taken since would end early by the whole downtime. The unit waits for `time-sync.target` instead |
| What does a gateway go by? | The median of its peers and its wall clock. Each node's frames | Each node's promptest frame, checked by round trips. No wall clock is left in a deadline, so nothing happens at a mending |

## What went wrong on the way

- **A census every 10 s** was the first form. A test of idle cells counted 18 pings beside the watch. Now a node asks only when frames differ, or its own wall clock
  has parted from the running time by 2 ms. Nodes whose clocks did not jump learn of a jump from the wall clock in the others' pings.
- **A panel of four could be all leapers.** With half of the counters leaping, a node took its gap for true. Now a gap counts by vote only after everyone has been asked.
- **Leads differed by a millisecond** between nodes, so `PEXPIRETIME` came back one off on real processes (`dates_across_cells`). No simulated test had compared them.
  A node now tells its cell of a new lead, and all take the one nearest to zero.
- **The lead was first taken from each peer's own wall clock less its own time,** which no delay blurs. With 60% of kernels unsynchronized, 1 of 2,500 seeds then
  expired a key over 100 ms early: after a loss of power the nodes' times were still 400 ms apart, and leads of 533, 659 and 915 ms stayed for seconds. A node now measures the wall clocks
  against its own time, and a census that is in doubt repeats after 200 ms, with doubling gaps.
- **A restart in a cluster's first two seconds** had no anchor yet, and went by three fast wall clocks. The first anchor is now stored at once.
- **With one peer left, a leap bore itself out.** The node's own count was among those that it was compared with. The new fault `leapCounter` showed it in 2 of 4,000 seeds.
- **A gateway took the time of a node that had just woken,** 20 s behind. That node then died under a write, whose deadline could no longer change, so it was refused as late for its whole hold (1 of 4,000 seeds). Frames now say when their sender is unsure.
- **New machines founded a time of their own.** A model-made test of the promises had five join at once, 200 ms from the others. They heard only each other, took
  their wall clocks, and as two that were sure pulled the cell ahead: 40 of 40 sessions were deleted. Now a node begins one only if it holds replicas, or its whole cell has none,
  and a gap counts by vote only once most of those asked have answered (`TestNewMachinesFoundNoTimeOfTheirOwn`).
- **The last machine of a cell lost its pauses,** by the same test, since new machines had no count to bear them out. Their wall clocks now do.
- **A cell that was half upgraded lost its downtime** at a restart (`restart_halfway_through_an_upgrade`). Old nodes' logged times were taken for their counts, and they took new nodes' for wall clocks.
- **A date was past on a shard whose log was ahead.** Most of a cell had rebooted unsynchronized, and set its one survivor back by 12 s (1 of 3,000 seeds). Lowering that shard's lead made `TIME` go back
  between leaders, so only dates that come in are put off. Scripts across tags do not do that.
- **Reads showed keys that had expired in a pause or a downtime,** for the round trip in which the node was unsure. It now leaves those reads to be sent again, unless it has no peer to ask.
- **A hypervisor's pause of 0.94 s left a leader sure,** and it began a lifetime that much early (1 of 250 seeds). Any step of its wall clock by over 0.1 s now makes it unsure.
- **Keys expired 2 to 20 ms early with right clocks.** Five tests of the black-box audit, which allows 2 ms, showed it beside other load. A node that joined or restarted took the low bound of
  its peers' time, and so trailed by the answer's delay, which steering never closed. A lifetime that it began ended early on any other leader. No seed saw it, since the simulation's check allows more than that.
  A time that has just been set now takes the node's wall clock, if that lies within the round trip (`TestARightWallClockMakesUpForTheRoundTrip`). To go by the wall clock at every step was not tried: small jumps would move lifetimes again.
- **A gateway's dates trailed by one way,** so a write to a hot key 1 ms away was overtaken once more than before. It now adds half of its shortest round trip.

## Cost

The product's code is about as long as before. The clock itself lost nearly a third of its lines, and the conversion of dates, which did not exist, took them.
Speed was not measured. A step of a node does less, since no readings are sorted.

## What is left

- One counter that runs fast, or leaps by under a second, is corrected only by the next census. At twice the rate, lifetimes stayed within half a second (`TestNoClockOfOneMachineMovesTheTime`).
- Two such counters at once move their cell.
- A downtime that no kernel knows of is not counted. After one, a node that starts later with a later log moves the time on, and lifetimes begun meanwhile end that much early.
- Until a cluster has reached format 6 there is no lead and no anchor, so a restart of a whole cell goes by its wall clocks, as it did.
