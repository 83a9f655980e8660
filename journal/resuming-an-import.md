# When an import may skip what it has done

## The problem

An import noted in the cluster how far it had got, and a second run went on from there unless the cluster was empty. After an interruption, `FLUSHALL`
and one write by a health check, the second run exited with 0 and about half of the keys were missing.

## Options

| Option | Verdict |
|---|---|
| A flush deletes the note | Needed, since the note also admits a job to a cluster that has keys. But not enough: `FLUSHALL` is off by default, so people delete by `SCAN`, and `recover` can lose keys too |
| Compare the cluster's count of keys with one in the note | Keys expire, and other writers add some |
| Never skip: go through the whole file, as a restore does | Simplest, and right. But a long import would lose all its progress at each interruption |
| **Before skipping, ask whether each earlier key exists** | Chosen, with the first. It sends names and no values, and writes nothing. If one is gone, the import starts from the beginning |

It cannot tell a key that was deleted and then written again by somebody else.

A flush during a job had the same effect, and the job's next note would have hidden it. So a job only updates a note whose row exists. A finished job leaves the
row empty instead of deleting it: its last write is then safe to repeat, and two jobs side by side do not take each other's end for a flush.
