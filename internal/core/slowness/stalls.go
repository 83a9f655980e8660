package slowness

import (
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A starved machine stops and starts. Its timers show how much time it loses, and the header of each frame says so. It is
// starved when it loses much more than most of those that it hears. So any number up to half of a cell can be, in
// whichever zones.

const (
	// A timer that is late by leastStall shows a stall, which counts for stallMemory.
	leastStall  = 4 * time.Millisecond
	stallMemory = time.Second
	// lossMargin is the margin for the time that is lost in one stallMemory.
	lossMargin = 50 * time.Millisecond
	usualSpan  = 5 * time.Second
	// A machine gives a figure once it has watched for leastWatch, and is judged by those of leastHeard others.
	leastWatch = 150 * time.Millisecond
	leastHeard = 3
	// A node that takes busySteps in an interval always watches, since it seldom has to wake for that.
	busySteps = 20
)

// stalls is a node's record of the time that it has lost.
type stalls struct {
	recent []figure
	// compared has the machines that were lately heard while this one was over the margin.
	compared map[cluster.NodeID]comparison
	usual    usualLoss
	// It has watched since a time, and goes on until another. A timer is then never more than probeGap away.
	since, until time.Duration
	// widened is when it last asked for more frames.
	widened time.Duration
	// steps counts those of the present interval.
	steps int
	// processorTime may be nil. It last said used, at usedAt.
	processorTime func() time.Duration
	used, usedAt  time.Duration
}

// usualLoss is the mean of other machines' figures over about usualSpan. In a cell whose machines take turns at stalling, none stands out from it.
type usualLoss struct{ mean, at time.Duration }

func (u *usualLoss) add(lost, now time.Duration) {
	u.mean += time.Duration(float64(lost-u.mean) * float64(min(now-u.at, stallMemory/2)) / float64(usualSpan))
	u.at = now
}

func (s *stalls) watch(now time.Duration) {
	if now >= s.until {
		s.since = now
	}
	s.until = now + 2*stallMemory
}

// worked returns the processor time that the node has used since it was last called.
func (s *stalls) worked(now time.Duration) time.Duration {
	before := s.used
	if s.usedAt = now; s.processorTime != nil {
		s.used = s.processorTime()
	}
	return s.used - before
}

// nextProbe returns when the next timer is to be, given the one that is set. A node that takes steps anyway keeps putting it off.
func (s *stalls) nextProbe(due, now time.Duration) time.Duration {
	if left := due - now; left >= probeGap/2 && left <= probeGap {
		return due
	}
	if now-s.usedAt >= 2*probeGap {
		s.worked(now)
	}
	return now + probeGap
}

// lost returns the time that stalls had lately taken at some moment, and the longest of them.
func (s *stalls) lost(at time.Duration) (all, longest time.Duration) {
	for _, f := range s.recent {
		if soFar := f.wait - max(f.at-at, 0); soFar > 0 && at-f.at <= stallMemory {
			all, longest = all+soFar, max(longest, soFar)
		}
	}
	return all, longest
}

// within returns how much of a wait that ends now was spent in stalls.
func (s *stalls) within(wait, now time.Duration) (stalled time.Duration) {
	for i := len(s.recent) - 1; i >= 0 && s.recent[i].at > now-wait; i-- {
		stalled += s.recent[i].wait
	}
	return stalled
}

// own returns the figure that the machine is judged by. The longest stall counts for little, so that one pause is not enough.
func (s *stalls) own(at time.Duration) time.Duration {
	all, longest := s.lost(at)
	return all - longest + min(longest/4, lossMargin-leastStall)
}

// told returns the figure that others are judged by. It errs on the high side, so that a trouble which all share shows in it first.
func (s *stalls) told(now time.Duration) wire.TimeLost {
	if now >= s.until || now-s.since < leastWatch {
		return 0
	}
	all, _ := s.lost(now)
	return wire.TimeLostOf(all, min(now-s.since, stallMemory))
}

// timeWaking takes in how late a timer was. The node's own work is no stall, even at half speed:
// a hot shard would only do the same to the next.
func (j *Judge) timeWaking(late time.Duration) {
	if late >= leastStall {
		late -= lagFactor * j.stalls.worked(j.now)
	}
	if late >= leastStall {
		j.stalls.recent = append(j.stalls.recent, figure{j.now, late})
		j.stalls.watch(j.now)
		j.judgeStalls()
		j.widenSample()
	}
}

// widenSample draws frames from a few more machines. A node talks mostly to its team, which may be starved with it.
func (j *Judge) widenSample() {
	if s := &j.stalls; !j.self.Slow && j.now-s.widened >= askEvery && s.own(j.now) >= lossMargin {
		s.widened = j.now
		j.roster.CallRoll()
	}
}

// comparison is the time that another machine had lost when it sent a frame, and this one then.
type comparison struct{ its, own, at time.Duration }

// NoteLost takes in the figure in a frame that is at most so old. One that loses time needs this machine's to compare with.
func (j *Judge) NoteLost(from *roster.Peer, lost wire.TimeLost, age time.Duration) {
	its := lost.In(stallMemory)
	if lost != 0 && !from.Slow {
		j.stalls.usual.add(its, j.now)
	}
	if its >= lossMargin {
		j.stalls.watch(j.now)
	}
	if own := j.stalls.own(j.now - age); lost != 0 && own >= lossMargin {
		_, known := j.stalls.compared[from.ID]
		if j.stalls.compared[from.ID] = (comparison{its, own, j.now}); !known {
			j.judgeStalls()
		}
	}
}

// starved reports whether the machine loses much more time than most others, or once it is slow, still more.
func (j *Judge) starved() bool {
	better, factor := 0, time.Duration(lagFactor)
	if len(j.stalls.compared) < leastHeard {
		return false
	} else if !j.hasRoomForSlow() { // so the cell may be short of processors, and moving leaders would only add to that
		factor *= lagFactor
	}
	for _, c := range j.stalls.compared {
		if c.own >= max(lagFactor*c.its, factor*j.stalls.usual.mean)+lossMargin || (j.self.Slow && c.own >= c.its+lossMargin) {
			better++
		}
	}
	return 2*better > len(j.stalls.compared)
}

func (j *Judge) judgeStalls() {
	s := &j.stalls
	s.recent = slices.DeleteFunc(s.recent, func(f figure) bool { return j.now-f.at > stallMemory })
	maps.DeleteFunc(s.compared, func(_ cluster.NodeID, c comparison) bool { return j.now-c.at > stallMemory/2 })
	if j.out.Header.Lost = s.told(j.now); !j.starved() {
		return
	}
	if j.starvedAt = j.now; !j.self.Slow {
		j.becomeSlow()
	}
}
