package node

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/core/replica"
)

const (
	// spaceInterval is how old the sums over the replicas may be. Writes that are
	// let in meanwhile must fit in the margins below.
	spaceInterval = 10 * time.Millisecond
	// leastReserve has room for the largest write, in the log and as rows.
	leastReserve = 64 << 20
	// A machine is full this part short of its Capacity, for the writes that are under
	// way while the news spreads.
	slacksInCapacity = 16
	marginsInSpace   = 32
	// fullCheckpointInterval is how long a delete's space stays taken on a full machine.
	fullCheckpointInterval = time.Second
	// releaseTime is long enough for the tables that a snapshot held to be deleted, and for the disk's figure to show it.
	releaseTime = 2 * time.Second
	// shortLately outlasts the swings of a disk at its limit.
	shortLately = time.Minute
	// backupIdle is how long a full disk waits for a backup that may have been killed.
	backupIdle = 10 * time.Minute
)

// space is what the node last found its replicas to take, in bytes.
type space struct {
	*site
	used, largest        int64
	measureAt, reclaimAt time.Duration
	// spares is the part of used that gives way to anything else.
	spares int64
	// releasedBy is when the space that routine snapshots held will be back. It is zero while the disk has some to spare.
	releasedBy time.Duration
	// cutsFreedBy is the same for the snapshots that backups need. Until shortUntil, the disk has lately been short without any.
	// shortAnyway says whether that was so when they began.
	cutsFreedBy, shortUntil time.Duration
	shortAnyway             bool
}

func (s *space) reserve() int64 {
	return cmp.Or(s.options.ReserveBytes, max(3*int64(s.options.Memory.Checkpoint), leastReserve))
}

// outOfSpace reports whether the next write to the disk may fail. Something other
// than this node must have taken the reserve.
func (s *space) outOfSpace() bool { return s.env.Disk.Free() < s.reserve()/8 }

// diskSpare leaves room to compact the largest replica, which takes its size again for
// a moment, and for the garbage that gathers until that is worth it.
func (s *space) diskSpare() int64 {
	return s.env.Disk.Free() - s.reserve() - s.largest - s.used/disk.RowsPerGarbage
}

// chokes reports whether one more write of any kind but a removal could leave too little to merge the largest
// replica. Garbage could then only grow. What is left is for the removals, and for the writes that are under way.
func (s *space) chokes(already bool) bool {
	left := s.env.Disk.Free() - s.largest - s.host.Unstored()
	return left < s.reserve()/3 || (already && left < s.reserve()/2)
}

// spare returns how many bytes the replicas may grow by before the machine is full.
func (s *space) spare() int64 {
	if capacity := s.roster.Self().Capacity; capacity > 0 {
		return min(s.diskSpare(), capacity-capacity/slacksInCapacity-s.used)
	}
	return s.diskSpare()
}

// margin lies between being full and taking no more snapshots, so that no snapshot stops writes.
func (s *space) margin() int64 { return max(s.used+s.spare(), 0) / marginsInSpace }

// swing is how much the use of a disk varies by itself: a checkpoint's worth.
func (s *space) swing() int64 { return s.reserve() / 3 }

// limit returns how many bytes of replicas the node would hold at rest. Writes must fit at the top of a swing too.
func (s *space) limit() int64 {
	return s.used + min(s.spare(), s.diskSpare()-s.swing()) - s.margin()
}

// room returns how many bytes of snapshots the node would take now. They may be of one
// replica, and what that has beyond the largest so far counts twice.
func (s *space) room() int64 {
	return min(s.spare()-s.margin(), (s.diskSpare()-s.margin()+s.largest)/2)
}

// awaitsRelease reports whether a disk that has just run short may recover. A snapshot holds on to tables
// that compaction has replaced, and neither one without a deadline nor a backup's is worth refusing writes for.
func (s *space) awaitsRelease() bool {
	if s.diskSpare() >= 0 {
		s.releasedBy = 0
	} else if s.releasedBy == 0 {
		ended := s.env.EndRoutineSends != nil && s.env.EndRoutineSends()
		if s.releasedBy = s.now.Mono; ended || (s.now.Mono < s.cutsFreedBy && !s.shortAnyway) {
			s.releasedBy += releaseTime
		}
	}
	return s.now.Mono < s.releasedBy
}

// keepsCutsFor returns how long a backup may be idle before its snapshots go. They must never be why a machine is full. But
// one that is full anyway must still be backed up, so there they stay for as long as removals have room.
func (s *space) keepsCutsFor() time.Duration {
	short := s.diskSpare() < s.margin()
	if s.now.Mono >= s.cutsFreedBy {
		if short {
			s.shortUntil = s.now.Mono + shortLately
		} else if s.diskSpare() > s.margin()+s.swing() {
			s.shortUntil = 0
		}
		s.shortAnyway = s.now.Mono < s.shortUntil
	}
	switch {
	case !short:
		return replica.KeepFor
	case s.shortAnyway && !s.chokes(true):
		return backupIdle
	}
	return 0
}

func (s *space) measure() {
	s.used, s.largest = s.host.Sizes()
	s.spares = replica.SpareBytes(s.host)
}

// tick tells the cell when the machine becomes full, and when it no longer is.
func (s *space) tick() {
	wasFull, wasChoked := s.roster.Self().Full, s.roster.Self().Choked()
	if s.now.Mono < s.measureAt {
		return
	}
	s.measureAt = s.now.Mono + spaceInterval
	s.measure()
	if s.host.TidyKept(s.keepsCutsFor()) {
		s.cutsFreedBy = s.now.Mono + releaseTime
	}
	s.host.SetRoom(s.diskSpare() - s.margin())
	// Half a margin keeps a machine at the limit from flooding its cell with news.
	full := (!s.awaitsRelease() && s.spare() < 0) || (wasFull && s.spare() < s.margin()/2)
	choked := s.diskSpare() < 0 && s.chokes(wasChoked)
	if full = full || choked; full != wasFull || choked != wasChoked {
		s.env.Log.Warn("space changed", "full", full, "only_removals", choked, "replica_bytes", s.used, "disk_free", s.env.Disk.Free())
		s.roster.Announce(func(m *cluster.Machine) {
			m.Full = full
			m.SetChoked(choked)
		})
	}
	if packer, able := s.env.Disk.(disk.Packer); able {
		packer.SetFull(full)
	}
	if full && s.now.Mono >= s.reclaimAt {
		s.reclaimAt = s.now.Mono + fullCheckpointInterval
		s.host.CheckpointSoon()
		// The reserve is for dropping replicas, so it is kept for as long as the shards can pass this machine over.
		if s.outOfSpace() && s.env.SpendReserve != nil && s.host.NeedsAiling() {
			s.env.SpendReserve()
		}
	}
}
