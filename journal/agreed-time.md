# Late frames and the agreed time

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

The holdover ends after ten minutes, in which 100 ppm makes 60 ms. Every peer heard in the last 5 s now has a say, up to 128. The last four
always stay: if readings simply aged out, a leader that was cut off would go by its own clock alone, and its sweep could put a wild time in the log.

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
Both only make keys late. Dropping the readings at a wake would cure the second, but a jump of our own clock looks the same from inside.
