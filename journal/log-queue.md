# A log that nothing waits for

## Problem

A node's event loop wrote its log straight to standard error. In a test of seven nodes whose log reader had ended or stopped, one lost
machine stopped the cell: each node that took over as planner logged that, and died of `SIGPIPE` or hung on the full pipe.
Go ends a process on a broken standard error even when its parent ignores the signal. The planner's log of events makes such lines far more common.

## Options

Only the last was built. The others were ruled out by reasoning, and have no figures.

| Option | Why not |
|---|---|
| Make standard error non-blocking | The flag is shared with every process on that pipe or terminal, does nothing for a file on a hung disk, and tears long lines |
| Log to a file of our own | It needs rotation, and fills or hangs with the data's disk |
| Queue records in a `slog.Handler` | They would be formatted later, while the loop changes the slices that they point to |
| Queue formatted lines, and drop the newest | Chosen. One `io.Writer` under both formats, and under the last error of a process |

The queue holds 1 MiB. The oldest lines are kept, since they tell how the trouble began. A process that ends waits a second for its reader. Its last error
goes through the queue too: written directly, it would keep a failed process alive on a full pipe, and so keep it from being restarted.

With the queue, the six other nodes of that test serve every key, with the reader gone and with it stopped.

## What it leaves

A kill or a crash loses the lines that are still queued. Go writes a crash's stack itself, which [hung on a full pipe](bugs/crash-hangs-on-a-full-log.md).
The Go client logs to whatever logger its program gives it.

Scrapers needed no change. A node's loop publishes a reading that they load atomically, and a gateway's counters are atomics. The one lock that a scrape takes is held to count the sessions.
