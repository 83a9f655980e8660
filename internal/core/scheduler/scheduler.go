// Package scheduler shares a node's links, disk and processors among its
// background work. Requests never wait for it: they are only counted.
//
// It does no I/O and reads no clock. A job asks for one chunk of bytes at a time.
// The driver calls Grant after each Ask, and again when the time that Grant
// returned has come. Rates are in bytes a second.
package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Never is what Grant returns when nothing waits.
const Never = time.Duration(math.MaxInt64)

const (
	// chunkTime is how much of a link one chunk takes, and so the longest that a
	// request waits behind it. Each chunk wakes several threads, so smaller ones
	// cost more than they save.
	chunkTime     = 4 * time.Millisecond
	minChunkBytes = 1400
	// MaxChunkBytes bounds what Chunk returns.
	MaxChunkBytes = 256 << 10

	// A node sends repairs at up to sendShare times the pace at which it receives them. Each
	// receiver keeps only its own pace, and several that chose one source would swamp it.
	sendShare = 1.2
)

// Resource is something that a chunk may wait for.
type Resource uint8

// A chunk takes those that it needs in this order. The links come last, so that
// no later wait can bunch chunks up again.
const (
	// Pace holds back work that is ahead of its deadline while nothing is spare.
	Pace Resource = iota
	// Path is the way in from one zone, which other machines may share.
	Path
	Disk
	CPU
	LinkIn
	LinkOut
	// Resources is their number.
	Resources
)

func (r Resource) String() string {
	return [Resources]string{"pace", "path", "disk", "cpu", "link_in", "link_out"}[r]
}

// Scheduler is one node's. It is not safe for concurrent use.
type Scheduler struct {
	in, out   link
	disk, cpu estimate
	paths     map[cluster.ZoneID]*estimate
	// cpuWait is a moving average of Signals.CPUWait.
	cpuWait time.Duration
	// spareWork meters the part of the disk and the processors that is spare.
	spareWork bucket
	// paces meter the rate that each class needs to end in time.
	paces [wire.Classes]bucket
	// sendPace meters the repairs that leave, while those that arrive take more than is spare.
	sendPace bucket

	// waiting has the jobs that have asked, the most urgent first.
	waiting []*Job
	// sending has the snapshots that were admitted and have not ended.
	sending []*Job
	jobs    uint64
	now     time.Duration
	waited  [Resources]time.Duration
}

// New returns the scheduler of a machine with some bandwidth each way, or zero if that is unknown.
func New(linkRate int64) *Scheduler {
	return &Scheduler{
		in: newLink(linkRate), out: newLink(linkRate), paths: map[cluster.ZoneID]*estimate{},
		disk: newEstimate(&machineTuning), cpu: newEstimate(&machineTuning), sendPace: bucket{rate: unknownRate},
	}
}

// Signals is what the event loop has learnt since it last said.
type Signals struct {
	// Pace is the rate at which snapshots must arrive for repairs to end in time.
	Pace float64
	// DiskWait is the mean time of a write to the log, and CPUWait how late the
	// loop woke on average. Zero means that there was none to measure.
	DiskWait, CPUWait time.Duration
}

// Steer takes the event loop's signals, at most every SteerInterval unless the pace has changed.
func (s *Scheduler) Steer(now time.Duration, signals Signals) {
	s.advance(now)
	s.paces[wire.Repair].rate = signals.Pace
	if s.sendPace.rate = unknownRate; signals.Pace > MaxSpareWork {
		s.sendPace.rate = sendShare * signals.Pace
	}
	if signals.DiskWait > 0 {
		s.disk.observe(now, signals.DiskWait, 0, 0)
	}
	if signals.CPUWait > 0 {
		s.cpu.observe(now, signals.CPUWait, 0, 0)
		s.cpuWait += (signals.CPUWait - s.cpuWait) / roundSamples
	}
}

// CountRequests takes the bytes of all other traffic so far, which comes first on the links.
func (s *Scheduler) CountRequests(now time.Duration, received, sent int64) {
	s.advance(now)
	s.in.count(now, received)
	s.out.count(now, sent)
}

// Ask queues a job's next chunk. It may not ask again until that is granted or withdrawn.
func (s *Scheduler) Ask(now time.Duration, j *Job, bytes int) {
	s.advance(now)
	if j.number == 0 {
		s.jobs++
		j.number = s.jobs
	}
	j.bytes, j.needs, j.due = bytes, Pace, now+s.longestWait(j, bytes)
	at, _ := slices.BinarySearchFunc(s.waiting, j, (*Job).compare)
	s.waiting = slices.Insert(s.waiting, at, j)
}

// Withdraw forgets a job's chunk, if it still waits.
func (s *Scheduler) Withdraw(j *Job) {
	s.waiting = slices.DeleteFunc(s.waiting, func(other *Job) bool { return other == j })
}

// Grant calls granted for each job whose chunk may go now, and returns when the
// next one could. Each resource goes to the most urgent job that waits for it.
func (s *Scheduler) Grant(now time.Duration, granted func(*Job)) (wake time.Duration) {
	s.advance(now)
	s.waiting = slices.DeleteFunc(s.waiting, func(j *Job) bool {
		for ; j.needs < Resources; j.needs++ {
			if now < j.due && s.wait(j) > 0 {
				return false
			}
			s.charge(j, j.needs, float64(j.bytes))
		}
		granted(j)
		return true
	})
	wake = Never
	for _, j := range s.waiting {
		wake = min(wake, now+min(s.wait(j), j.due-now))
	}
	return wake
}

// Refund gives back bytes that a job was granted and did not use.
func (s *Scheduler) Refund(j *Job, bytes int) {
	for r := range Resources {
		s.charge(j, r, -float64(bytes))
	}
}

// Chunk returns how many bytes a snapshot should ask for at a time.
func (s *Scheduler) Chunk(j *Job) int {
	return int(min(max(s.networkRate(j)*chunkTime.Seconds(), minChunkBytes), MaxChunkBytes))
}

// Window bounds the bytes granted to one sender that have not yet arrived. Senders
// that were held up deliver all theirs at once, and that burst queues at the receiver.
func (s *Scheduler) Window(j *Job) int {
	return s.Chunk(j) + int(s.networkRate(j)*min(s.path(j.Zone).base+s.wakeUps(), 200*time.Millisecond).Seconds())
}

// Arrived takes the round trip from a grant to its chunk, and the shortest seen from the same source.
func (s *Scheduler) Arrived(now time.Duration, j *Job, trip, shortest time.Duration) {
	s.advance(now)
	s.path(j.Zone).observe(now, trip, shortest, s.wakeUps())
}

// wakeUps is about how much of a round trip is spent waiting for processors, twice
// at each end. That is no queue on the path, and smaller chunks would only add to it.
func (s *Scheduler) wakeUps() time.Duration { return 4 * s.cpuWait }

// Waited returns how long the most urgent snapshot has waited for each resource, in all.
func (s *Scheduler) Waited() [Resources]time.Duration { return s.waited }

func (s *Scheduler) advance(now time.Duration) {
	if i := slices.IndexFunc(s.waiting, func(j *Job) bool { return j.Work != Compact }); i >= 0 {
		s.waited[s.waiting[i].needs] += now - s.now
	}
	s.now = now
	s.spareWork.rate = min(min(s.disk.rate, s.cpu.rate)*spareWork, MaxSpareWork)
	for _, b := range []*bucket{&s.in.bucket, &s.in.spare, &s.out.bucket, &s.out.spare, &s.disk.bucket, &s.cpu.bucket, &s.spareWork, &s.sendPace} {
		b.fill(now)
	}
	for class := range s.paces {
		s.paces[class].fill(now)
	}
}

func (s *Scheduler) path(zone cluster.ZoneID) *estimate {
	p := s.paths[zone]
	if p == nil {
		p = new(newEstimate(&pathTuning))
		s.paths[zone] = p
	}
	p.fill(s.now)
	p.resume(s.now)
	return p
}

// link returns nil for a job that uses neither.
func (s *Scheduler) link(j *Job) *link {
	return [...]*link{Receive: &s.in, Send: &s.out, Compact: nil}[j.Work]
}

func (s *Scheduler) networkRate(j *Job) float64 {
	if j.Work == Send {
		return s.out.rate
	}
	return min(s.in.rate, s.path(j.Zone).rate)
}

// resource returns what meters a job's use of a resource, if it uses that, and
// the estimate behind it, if its rate is not known.
func (s *Scheduler) resource(j *Job, r Resource) (*bucket, *estimate) {
	var e *estimate
	switch {
	case r == LinkIn && j.Work == Receive, r == LinkOut && j.Work == Send:
		return &s.link(j).bucket, nil
	case r == Path && j.Work == Receive:
		e = s.path(j.Zone)
	case r == Disk:
		e = &s.disk
	case r == CPU:
		e = &s.cpu
	default:
		return nil, nil
	}
	return &e.bucket, e
}

// wait returns how long until a job can have the resource that it needs next.
func (s *Scheduler) wait(j *Job) time.Duration {
	if j.needs != Pace {
		if b, _ := s.resource(j, j.needs); b != nil {
			return b.wait()
		}
		return 0
	}
	if j.sendsRepair() {
		return s.sendPace.wait()
	}
	if j.Class <= wire.UrgentRepair || j.PacedByPeer {
		return 0
	}
	untilSpare := s.spareWork.wait()
	if l := s.link(j); l != nil {
		untilSpare = max(untilSpare, l.spare.wait())
	}
	return min(untilSpare, s.paces[j.Class].wait())
}

func (s *Scheduler) charge(j *Job, r Resource, bytes float64) {
	if r == Pace {
		s.spareWork.charge(bytes)
		if l := s.link(j); l != nil {
			l.spare.charge(bytes)
		}
		if j.Work == Receive {
			s.paces[j.Class].charge(bytes)
		} else if j.sendsRepair() {
			s.sendPace.charge(bytes)
		}
	} else if b, e := s.resource(j, r); b != nil {
		if b.charge(bytes); e != nil {
			e.use(bytes, j.Class)
		}
	}
}
