# The agreed time

[Running time](running-time.md) has replaced it.

## The problem

A node goes by the median of its clock and its peers', so that a clock that jumps expires nothing. A peer's reading is stamped
when its frame is sent, so it trails by the frame's delay.

Under overload frames wait for hundreds of milliseconds. A model-made audit, on one box with one clock, saw keys expire 40 ms before
their lifetime was over: it had started at a time in the past. The first release mended that by starting lifetimes by the leader's own
clock, if that had agreed lately. A model-made review then found three more faults in the same estimate:

- Under overload keys still ended late, by the delay of the frames.
- A leader that woke from a suspend had only old readings, and a wall clock that seemed to have jumped. A lifetime that it started was short
  by the length of the suspend.
- Six slots held the readings. In a small cell a dead peer's stayed for good, and in a large one any four wrong clocks could be a majority.

The seeded simulation saw none of this: it set only absolute times, and let a key be late by any amount.

## Ending a lifetime

A reading can only be too low, so one-way frames cannot tell lasting delay from our own clock gaining. Something has to carry the time across.

| Option | Verdict |
|---|---|
| A wider slack | Moves the fault to heavier overload, and believes larger jumps |
| Readings from pings, bounded by their round trips | The bound is as wide as the delay, which is the thing to remove |
| Each peer's highest offset over a window | Peers that jump one after another add up to a majority. And offsets are counted on Go's monotonic clock, which Linux slews with the wall clock: at chrony's twelfth, a window of 30 s is 2.5 s early |
| Never let the agreed time fall back | After a majority's jump was mended, a node whose own clock had been right would stay ahead for hours |
| Believe a clock that peers vouched for and that has not jumped since (`dc3f6b8`) | The same slewing: a review got one clock 30 s ahead in six minutes |
| **Carry the median forward on the raw monotonic clock, and never past our own wall clock** | No daemon touches the raw clock. The cap lets a mended majority take effect at once. It costs one system call in 100 ms |

The holdover ends after ten minutes, in which 100 ppm makes 60 ms.

## Whose clocks count

The second release took the median of the peers heard in the last 5 s, and said that a minority of wrong clocks was harmless. But an idle node hears about
five peers, so some node of a large cell always has a wrong majority among them, and one sweep with a wild time deletes keys for good. In a model-made
test 20 fast clocks of 67 took 50 of 400 keys, and 3 of 31 were enough behind a partition. The simulation had missed it by putting only one clock ahead.

| Option | Verdict |
|---|---|
| Keep every member's last reading, however old | Free, but minorities that jump at different times add up to a majority |
| Hear a majority all the time | 26 pings a second from each node of a cell of 256, which sends 5 to watch its two neighbours |
| A majority of the shard's voters | Three clocks of any number |
| Stop the time without a majority | Never early, but a lock on the cut-off side never lapses |
| The highest time that a majority has reached, with the unheard counted as behind | With a bare majority heard that is its slowest clock, so one clock two days behind stops expiry |
| **Run on by the raw clock, and move only as far as a majority forces, either way. Ask the cell when the few disagree** | A cell whose clocks agree sends nothing extra, but for a census each time that a node's oscillator drifts by 50 ms |

Three more ways round it turned up while writing the tests:

- **A restart** has no time to run on from, and the node's own clock may be the fast one. The log's batches are already numbered by the agreed time, so
  the last one is a lower bound that needs no new format. A newcomer has no log, and asks its peers. Both are capped by the median of those heard,
  or a majority's jump would come back from a disk after it had been mended.
- **A long partition.** The small side gave up the rest after a minute and forgot them after ten, and was then a majority of its table. A restart
  forgot them at once. Now it keeps them until most of the table answers. Machines that left after a notice are forgotten after ten minutes as before,
  but not by a restart: in one seed of 12,440 four had outlived their notices behind a partition, and three fast clocks of seven were most of what was left.
- **A newcomer** that another cell welcomes has a table of one. It counts its cell's row of the atlas too.

Readings are the wall clocks that frames have always carried, so nodes of the second release answer a census. Their own leaders keep the old rule until they are upgraded.

## When the dead stop counting

The third release kept the dead for as long as they were half of the table. A model-made test lost 6 of 12 machines one by one and restarted the rest after 20 s. They never
heard a majority again, so they ran on from their logs, and a lock of 1 s lasted 21 s. From inside, that cell looks just like the small side of a partition. Only the last option was built.

| Option | Verdict |
|---|---|
| Count no machine that is gone | A planner on the small side gives up the empty machines by what it knew before the cut. And three survivors have nowhere to move the dead's replicas, so those are never gone |
| Drop a machine only while a majority of the rest answers | Sound, but six losses within a minute are half before the first is dropped |
| Refuse to shrink while the clocks dispute the time | Guards against clocks that were fast before the cut, but drift alone then keeps the dead for good |
| **Drop the long silent while every shard has a leader and a majority on this side** | At most one side can say so. It costs one flag in an answer that each node gets from its planner every 2 s |

That lock now lasts 1.0 s. The price is in the guarantees: a small side that holds every shard, as in a cell of one or two, takes the time with it. A running node
loses nothing by waiting, so it keeps the ten minutes. Only one that has restarted, and whose time is wrong meanwhile, goes by one minute.

The opposite fault was seed 772001042. A cell grew from five to eight, and three fast voters restarted 0.8 s later, cut off, on a table that was saved lazily. Now a table is saved at once
when its majority grows. The first try compared the sizes of the tables, and its test failed: the stored one still had 14 machines that the node had forgotten.

A new planner gave up nobody while one shard had not been reported to it, since any silent machine might hold that shard. So beside a lost shard the table grew with each
replacement. It now gives up those that reported to it for 30 s and showed no such replica. The rest must stay, or `recover` would not fence them.

## Starting one

| Option | Verdict |
|---|---|
| The later of the leader's and the gateway's wall clocks | Never early, but one clock two days ahead makes every lock last two days |
| The same, up to 30 s ahead | One wrong clock still lengthens every lifetime |
| The earlier of the two wall clocks | Two witnesses, but a paused virtual machine wakes with its wall clock behind too |
| The gateway's agreed time, sent with the write | Already outvotes one clock. Stale if the gateway slept too, as on a laptop |
| **The later of the last two** | Each covers the other's gap, for a few bytes a write |

## How it is checked

The simulation now gives half of its expiring keys a relative lifetime, and holds each key to a span of true time. A first idea for the story on overload
would have shown nothing: a read is evaluated after a round of confirmations, whose readings are newer than the read. A write is evaluated on arrival,
so the story deletes the key, with only the frames between nodes delayed. Taking out the holdover, the raw clock or the gateway's time
was caught after 8, 78 and 55 seeds.

## What is left

A node that starts under overload has nothing to carry forward, and one that wakes from a suspend is outvoted by old readings for up to 5 s.
Both only make keys late, and so does a restart while most of the cell is away. Dropping the readings at a wake would cure the second, but a jump of our own clock looks the same from inside.
