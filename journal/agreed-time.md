# Late frames and the agreed time

## The problem

A node goes by the median of its clock and six peers', so that one clock that jumps expires nothing. A peer's reading is stamped
when its frame is sent, so it trails by the frame's delay. Own clocks were believed up to 50 ms ahead of the median for that reason.

Under overload frames wait for hundreds of milliseconds. A model-made audit, on one box with one clock, then saw keys expire 40 ms before
their lifetime was over, counted from when the `SET` was sent. The lifetime had started at a time in the past. A lock could end early. The
seeded simulation could not see it: it sets absolute expiry times, and allows 100 ms of skew.

## Options

| Option | Verdict |
|---|---|
| A wider slack | Moves the fault to heavier overload, and believes larger jumps |
| The latest-looking reading of each peer over a window | Under lasting overload all are late, and a peer's jump would stay for the window |
| Readings from pings, bounded by their round trips | Exact, but nodes ping few peers, and gateways almost none |
| Never let the agreed time fall back | After a majority's jump was mended, a node whose own clock had been right would stay ahead for hours |
| Believe a clock that peers vouched for and that has not jumped since (`dc3f6b8`) | A jump shows locally, against the monotonic clock. But Linux slews both clocks together, so a model-made review got one clock 30 s ahead in six minutes at chrony's default rate, and every key with it |
| **Start lifetimes by such a clock, and end them by the median** | Late frames and a slewing clock look alike, and now both only make keys late |

The belief ends after ten minutes without agreement, or 30 s ahead. The audit's test has found no early expiry since.

## What is left

A machine that wakes from a suspend sees its wall clock jump, and has only stale readings until new frames come. A lifetime that it starts in
that moment, if it still leads, is short by the length of the suspend.
