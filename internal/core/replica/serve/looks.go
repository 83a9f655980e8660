package serve

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A write may rely on a row without changing it, as a DEL of a missing key does. A slow job that was sent earlier
// loses no run to that, and would then undo it. So the job keeps the rows that writes have read during its run,
// and goes back to its gateway if it is overtaken and has changed one of them.

// maxLookBytes bounds the rows that one job keeps. Past it, the job takes every row for read.
const maxLookBytes = 1 << 20

// looks are the rows that writes have read during one run.
type looks struct {
	rows  [][]byte
	bytes int
}

// lookouts are the looks of a leader's running jobs.
type lookouts []*looks

func (all *lookouts) open() *looks {
	*all = append(*all, &looks{})
	return (*all)[len(*all)-1]
}

func (all *lookouts) close(l *looks) {
	*all = slices.DeleteFunc(*all, func(other *looks) bool { return other == l })
}

// note takes in a write that has its place in the log.
func (all lookouts) note(write *rows.Tx) {
	for _, l := range all {
		for row := range write.Got {
			if l.bytes > maxLookBytes {
				break
			}
			l.rows, l.bytes = append(l.rows, bytes.Clone(row)), l.bytes+changedOverhead+len(row)
		}
	}
}

// meet reports whether any of the rows is in a set.
func (l *looks) meet(set *rows.Footprint) bool {
	return l.bytes > maxLookBytes || slices.ContainsFunc(l.rows, set.Contains)
}

// noteLooks tells the running jobs of a write that has its place in the log.
func (c *concurrency) noteLooks(call *eval.Call) {
	c.lookouts.note(&call.Tx)
	if call.ToldTime {
		c.timedLookouts.note(&call.Tx)
	}
}

// missedByALaterTime reports whether a job that has read the time must run again, since a write that may have had a later time
// has read the job's rows as they were before. A script that collects all entries up to its own TIME would miss the job's for good.
func (t *writeTask) missedByALaterTime(call *eval.Call) bool {
	return call.ToldTime && call.Writable && t.timedLooks.meet(&t.writes)
}
