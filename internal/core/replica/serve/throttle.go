package serve

import (
	"cmp"
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

const (
	// A node's writes are held to mostWriteRate bytes a second as soon as any backlog is a worry.
	// They keep leastWriteRate however bad it gets: other rules then refuse them.
	mostWriteRate  = 128 << 20
	leastWriteRate = 1 << 20
	// A node's leaders take fillTime to write its free space, at least. About five nodes'
	// leaders write to each disk, and must hear that it is full before it has run out.
	fillTime = 32 * time.Second
)

// backlogs is what a node's writes are getting ahead of.
type backlogs struct {
	// compaction is the rate that the disk asks for, or zero if compaction keeps up.
	compaction int64
	// free is the bytes left on the disk, beyond those for merging the largest replica.
	free int64
	// unstored is the share of its reservation that the log takes while it awaits a checkpoint.
	unstored float64
}

// writeRate returns the bytes a second that the node's leaders may write, or zero for no limit.
// Each backlog lowers it as it grows, so it settles where the slowest part keeps up.
// A member that is catching up slows only its own shard (replication/catchup.go).
func (b backlogs) writeRate() int64 {
	forSpace := float64(b.free) / fillTime.Seconds()
	forMemory := 2 * (1 - b.unstored) * mostWriteRate // the first half of it is no worry
	rate := min(int64(max(min(forSpace, forMemory), leastWriteRate)), cmp.Or(b.compaction, math.MaxInt64))
	if rate > mostWriteRate {
		return 0
	}
	return rate
}

func (f *Front) backlogs() backlogs {
	return backlogs{f.Disk.WriteRate(), f.Disk.Free() - f.host.Largest(), float64(f.host.Backlog()) / float64(max(f.Memory.Backlog, 1))}
}

// throttle lets writes in no faster than the backlogs allow. Otherwise they would run
// at full speed until checkpoints stall, and then stop for seconds. To the
// replicas it is only more delay on the network.
type throttle struct {
	waiting bySize[line]
	bucket  budget.Bucket
}

func (t *throttle) idle() bool { return len(t.waiting[0])+len(t.waiting[1]) == 0 }

// takesTurn reports whether a write has had its turn, or can have it now.
func (f *Front) takesTurn(q *request) bool { return q.hadTurn || (f.throttle.idle() && f.payFor(q)) }

func (f *Front) payFor(q *request) bool {
	b := &f.throttle.bucket
	b.Rate = float64(f.backlogs().writeRate())
	if b.Rate == 0 {
		*b, q.hadTurn = budget.Bucket{Filled: f.now}, true
	} else if b.Fill(f.now, TickInterval); b.Wait() == 0 {
		b.Charge(float64(entry.Overhead + len(q.Body)))
		q.hadTurn = true
	}
	return q.hadTurn
}

// ReleaseWrites serves the writes whose turn has come, and refuses those that have waited too long.
func (f *Front) ReleaseWrites() {
	for i := range f.throttle.waiting {
		f.releaseFrom(&f.throttle.waiting[i])
	}
}

func (f *Front) releaseFrom(waiting *line) {
	for len(*waiting) > 0 {
		due := f.payFor(&(*waiting)[0])
		if !due && !f.overdue(&(*waiting)[0]) {
			return
		}
		q := f.room.take(waiting, 0)
		if s := f.host.Shard(q.Shard); s == nil {
			f.reply(&q, wire.Reply{Status: wire.NotLeader})
		} else if due {
			s.dispatch(&q)
		} else {
			s.giveUp(&q)
		}
	}
}
