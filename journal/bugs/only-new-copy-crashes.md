# The last writes die if a shard's only new copy crashes while it catches up (open)

**Found by** reading, while fixing [the same for a voter](survivor-crashes-within-the-lead.md). No check shows it yet.

**Cause.** Writes wait for a survivor only once that has caught up. Until then writers may be a little ahead of it.

**Left to try.** Have them wait as soon as the copy replays the log. To wait for the whole copy would stop the shard, against the promise to be steady.
