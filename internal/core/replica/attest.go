package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/reads"
)

// This file is what a voter says of its log in a quorum read (serve/polls.go).

// leastPolledVoters is the smallest configuration whose every majority is in three
// pools, so that whatever has committed is saved.
const leastPolledVoters = 2*cluster.SavePools - 2

// summary returns the log's, which a replica keeps up from its first poll until its log is cut.
func (r *Replica) summary() *reads.Summary {
	if r.logSummary == nil {
		r.logSummary = reads.NewSummary(r.Applied(), r.state.Ledger.Time)
		r.logSummary.Add(r.log.after(r.Applied()))
	}
	return r.logSummary
}

// trackSummary takes in entries that were just added to the log. Cut means that they replaced others.
func (r *Replica) trackSummary(entries []*raftpb.Entry, cut bool) {
	if cut {
		r.logSummary = nil
	} else if r.logSummary != nil {
		r.logSummary.Add(entries)
	}
}

func (g groupView) Attest(bucket wire.Bucket) (wire.Attestation, bool) {
	r, c := g.r, &g.r.state.Config
	self, s := c.Member(r.ID()), r.summary()
	if r.voice.doubt != 0 || r.state.Hollow || r.host.Inquiry.Checking || self == nil || self.Role != cluster.Voter || c.Joint() || c.Savers(cluster.Incoming) < leastPolledVoters ||
		s.Membership > r.Applied() || int(bucket) >= len(s.Written) || r.rescue.AmongThreeDoomed() {
		return wire.Attestation{}, false
	}
	return wire.Attestation{
		Epoch:  wire.Epoch{Version: c.Version, Token: r.voice.tokens.latestApplied},
		Voters: uint8(c.Voters(cluster.Incoming)), Written: s.Written[bucket], Time: s.Time,
	}, true
}

// noteApplied advances the count in the node's frames. So a frame with the new count leaves only after the replica has come this far.
func (r *Replica) noteApplied() {
	header := &r.host.Out.Header
	header.Applied++
	r.history.Note(r.Applied(), header.Applied)
}

func (g groupView) Since(bucket wire.Bucket) uint64 {
	r, s := g.r, g.r.summary()
	if int(bucket) >= len(s.Written) || s.Written[bucket] > r.Applied() {
		return 0
	}
	if r.history.CountAt(s.Written[bucket]) == 0 { // its rows came from the disk or from a snapshot
		r.noteApplied()
	}
	return r.history.CountAt(s.Written[bucket])
}

// LearnCommit is of use since the leader may not say so for a while.
func (g groupView) LearnCommit(p wire.Position) bool {
	r := g.r
	// Any entry of the position's term is that leader's, and so are all before it.
	commit := min(p.Index, r.log.last())
	if r.leader == nil && r.election.Leader() != 0 && commit > r.state.Hard.Commit && r.log.has(commit, p.Term) {
		r.raft.Commit(commit)
		r.drain()
	}
	return r.phase == running
}

func (o office) ServerMayLack(p wire.Poll, index uint64) bool {
	l := o.l
	at := slices.IndexFunc(l.config().Members, func(m cluster.Member) bool { return uint16(m.Node) == p.Server })
	if at < 0 {
		return true
	}
	index = min(index, l.r.Applied()) // its own value would be no newer
	f, known := &l.replication.Followers[at], uint64(0)
	if p.Committed.Term == l.term {
		known = p.Committed.Index
	}
	if f.Able() && min(f.Match, max(f.KnownCommit(l.r.now()), known)) >= index {
		return false
	}
	if f.SentCommit() >= index { // one small frame now spares the key's next readers a value across zones
		l.replication.HurryCommit(f)
	}
	return true
}
