package replica

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// account is what a leader last had to say of its shard, kept to notice changes.
type account struct {
	seat
	version uint64
	service wire.Service
	behind  cluster.MemberSet
	bytes   int64
	saved   int64
	load    float64

	measured float64 // requests a second, smoothed
}

func (a *account) serves() wire.Service {
	able := a.l.members((*follower).Able)
	switch c := a.l.config(); {
	case !c.Quorum(able) || a.l.saved < a.l.first:
		return wire.ServesNothing
	case c.Saves(able) && !a.l.rescue.Carried(): // or a planner would have the salvaged copies dropped
		return wire.ServesWrites
	case a.l.saved >= a.l.serving.LastWrite():
		return wire.ServesReads
	}
	return wire.ServesNothing
}

// accountable reports whether a leader knows enough to report. A new one gives
// its slower followers a moment, or it would call them behind after every election.
func (a *account) accountable() bool {
	return a.version != 0 || a.l.ready() && (a.r.now()-a.l.since >= lazyInterval || a.l.members(func(f *follower) bool { return f.Able() && f.Match < a.l.first }) == 0)
}

func (a *account) update() {
	if !a.accountable() {
		return
	}
	version, service := a.l.config().Version, a.serves()
	behind := a.l.members(func(f *follower) bool { return !a.l.caughtUp(f) })
	if version != a.version || service != a.service || behind != a.behind {
		a.version, a.service, a.behind = version, service, behind
		a.r.host.noteChange(a.r)
	}
}

// measure notes the size and load, and has them reported if they have changed much.
func (a *account) measure(elapsed time.Duration) {
	a.measured += (float64(a.l.serving.TakeRequests())/elapsed.Seconds() - a.measured) / 2
	bytes, saved := a.r.storedKeyBytes()
	if math.Abs(a.measured-a.load) > 2+a.load/4 || differsMuch(bytes, a.bytes) || differsMuch(bytes+saved, a.bytes+a.saved) {
		a.r.host.noteChange(a.r)
	}
}

func differsMuch(bytes, reported int64) bool {
	return math.Abs(float64(bytes-reported)) > 1024+float64(reported)/20
}

func (a *account) report() wire.ShardReport {
	a.update()
	a.bytes, a.saved = a.r.storedKeyBytes()
	a.load = a.measured
	report := wire.ShardReport{Shard: a.r.shard, Term: a.l.term, Config: *a.l.config(), Service: a.service, Bytes: a.bytes, Saved: a.saved, Load: a.load}
	for i := range a.l.replication.Followers {
		if a.behind.Has(i) {
			report.Behind = append(report.Behind, a.l.replication.Followers[i].ID)
		}
	}
	return report
}

func (h *Host) noteChange(r *Replica) { h.unreported[r.shard] = struct{}{} }

// HasNews reports whether Report would list any shard.
func (h *Host) HasNews() bool { return len(h.unreported) > 0 }

// Report fills in the shards that have changed since the last report, or all if it is full.
func (h *Host) Report(report *wire.Report) {
	if report.Full {
		for _, r := range h.ordered {
			if r.leader != nil {
				h.noteChange(r)
			}
		}
	}
	shards := make([]cluster.ShardID, 0, len(h.unreported))
	for shard := range h.unreported {
		shards = append(shards, shard)
	}
	slices.Sort(shards)
	for _, shard := range shards {
		if r := h.Replica(shard); r == nil || r.leader == nil {
			report.Resigned = append(report.Resigned, shard)
		} else if r.leader.account.accountable() {
			report.Shards = append(report.Shards, r.leader.account.report())
		}
	}
	clear(h.unreported)
	h.Serving.Report(report)
}

// Strays lists the replicas that have long been without a leader.
func (h *Host) Strays() []wire.Stray {
	var strays []wire.Stray
	for _, r := range h.awake {
		if r.phase == running && r.election.Leader() == 0 && h.now-r.election.LeaderlessSince() > strayAfter {
			self := r.state.Config.Member(r.ID())
			votes := self != nil && self.Role != cluster.Learner && r.voice.doubt&blankBit == 0
			strays = append(strays, wire.Stray{Shard: r.shard, Replica: r.ID(), Waits: r.voice.waitsForAbsent(), Votes: votes, Homeless: r.rescue.Homeless(), History: r.strayHistory()})
		}
	}
	return strays
}

// Held returns how many replicas the node has, and their bytes.
func (h *Host) Held() wire.Held {
	bytes, _ := h.Sizes()
	return wire.Held{Replicas: len(h.ordered), Bytes: bytes}
}

// Lodged returns the bytes of the replicas that are led in other cells, by cell.
func (h *Host) Lodged() (bytes []int64) {
	if len(h.Roster.Known()) == len(h.Roster.Peers()) {
		return nil
	}
	for _, r := range h.ordered {
		if p := h.Roster.Get(r.nodeOf(r.election.Leader())); h.Roster.IsGuest(p) && int(p.Cell) < cluster.MaxCells {
			bytes = append(bytes, make([]int64, max(int(p.Cell)+1-len(bytes), 0))...)
			bytes[p.Cell] += r.StoredBytes()
		}
	}
	return bytes
}
