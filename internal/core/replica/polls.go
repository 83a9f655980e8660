package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// This file is a voter's side of a quorum read, which its gateway decides
// (router/poll.go). The rules, and why they hold, are in docs/replication.md.

// leastPolledVoters is the smallest configuration whose every majority is in three
// pools, so that whatever has committed is saved.
const leastPolledVoters = 2*cluster.SavePools - 2

// logSummary is what attestations say of a log, committed or not.
type logSummary struct {
	// written has, for each bucket, an index after which no entry changes its rows.
	written [wire.Buckets + 1]uint64
	time    cluster.Millis
	// membership is the index of the last configuration or admission, if it came after the summary was begun.
	membership uint64
}

// summary returns the log's, which a replica keeps up from its first poll until its log is cut.
func (r *Replica) summary() *logSummary {
	if r.logSummary == nil {
		r.logSummary = &logSummary{time: r.state.Ledger.Time}
		for i := range r.logSummary.written {
			r.logSummary.written[i] = r.Applied()
		}
		r.logSummary.add(r.log.after(r.Applied()))
	}
	return r.logSummary
}

// trackSummary takes in entries that were just added to the log. Cut means that they replaced others.
func (r *Replica) trackSummary(entries []*raftpb.Entry, cut bool) {
	if cut {
		r.logSummary = nil
	} else if r.logSummary != nil {
		r.logSummary.add(entries)
	}
}

func (s *logSummary) add(entries []*raftpb.Entry) {
	for _, e := range entries {
		if isConfig(e) || isAdmission(e) {
			s.membership = e.GetIndex()
			continue
		}
		s.written[0] = e.GetIndex()
		// An entry that does not parse stops the replica when it is applied.
		_ = readItems(e.Data, items{
			time: func(now cluster.Millis) { s.time = max(s.time, now) },
			row:  func(c rows.Change) { s.written[bucketOfRow(c.Key)] = e.GetIndex() },
		})
	}
}

func bucketOfRow(key []byte) wire.Bucket { return wire.BucketOf(cluster.RowHash(key)) }

// attest describes the log as it is now, or reports that this replica's word would not count.
func (r *Replica) attest(bucket wire.Bucket) (wire.Attestation, bool) {
	c := &r.state.Config
	self, s := c.Member(r.ID()), r.summary()
	if r.doubt != 0 || r.host.Inquiry.Checking || self == nil || self.Role != cluster.Voter || c.Joint() || c.Savers(cluster.Incoming) < leastPolledVoters ||
		s.membership > r.Applied() || int(bucket) >= len(s.written) {
		return wire.Attestation{}, false
	}
	a := wire.Attestation{Epoch: wire.Epoch{Version: c.Version}, Voters: uint8(c.Voters(cluster.Incoming)), Written: s.written[bucket], Time: s.time}
	for _, admitted := range r.state.Admissions {
		a.Epoch.Token = max(a.Epoch.Token, admitted.Token)
	}
	return a, true
}

func (r *Replica) answerPoll(q *request) {
	if r.learnCommit(q.Poll.Committed); r.raft == nil {
		return
	}
	if r.leader != nil {
		r.leader.account.requests++
	}
	t, call := pollTask{r: r, request: *q}, r.host.inlineCall()
	switch {
	case !t.look(call):
	case q.Poll.Want == wire.WantValue || (q.Poll.Want == wire.WantValueIfStale && r.leader != nil && r.leader.serverMayLack(&q.Poll, t.reply.Attestation.Written)):
		call.Tx.Begin(rows.Overlay{Base: &r.recent})
		if t.evaluate(r.host.Evaluator, call); call.Unfinished && call.Needs == eval.Light {
			r.host.retain(q)
			r.offload(&r.jobs, &pollTask{r: r, request: *q}, eval.Light)
		} else {
			t.conclude(call)
		}
	default:
		r.host.reply(q, t.reply)
	}
}

// learnCommit takes a gateway's word that an entry has committed, which its leader may not say for a while.
func (r *Replica) learnCommit(p wire.Position) {
	if p.Index > r.state.Hard.Commit {
		r.drain()
	}
	if r.raft != nil && r.leader == nil && r.election.lead != 0 && p.Term == r.Term() && p.Index > r.state.Hard.Commit {
		// Any entry of this term is that leader's, and so are all before it.
		if commit := min(p.Index, r.log.last()); r.log.has(commit, p.Term) {
			r.step(toRaft(&wire.ShardMessage{Kind: wire.Heartbeat, From: r.election.lead, To: r.ID(), Term: r.Term(), Commit: commit}))
			r.drain()
		}
	}
}

// serverMayLack reports whether the voter that was asked for a poll's value may not have applied an entry.
func (l *leader) serverMayLack(p *wire.Poll, index uint64) bool {
	at := slices.IndexFunc(l.config().Members, func(m cluster.Member) bool { return uint16(m.Node) == p.Server })
	if at < 0 {
		return true
	}
	f, known := &l.followers[at], uint64(0)
	if p.Committed.Term == l.term {
		known = p.Committed.Index
	}
	return !f.able() || min(f.match, max(f.told, known)) < index
}

// pollTask is a poll that wants a value.
type pollTask struct {
	r *Replica
	request
	reply   wire.Reply
	logTime cluster.Millis
}

// look fixes the moment that the answer speaks of. If it reports false, it has declined the poll.
func (t *pollTask) look(call *eval.Call) bool {
	r := t.r
	attestation, ok := r.attest(t.Poll.Bucket)
	t.reply = wire.Reply{Status: wire.Attested, Term: r.Term(), Attestation: attestation}
	if t.Poll.Want == wire.WantValueIfStale && r.leader == nil {
		t.reply.Leader = r.liveLeader()
	}
	if !ok {
		if t.reply.Status = wire.Declined; r.leader != nil {
			t.reply.Status = wire.LeaderOnly
		}
		r.host.reply(&t.request, t.reply)
		return false
	}
	if t.Poll.Want != wire.WantAttestation {
		t.reply.Index, t.reply.Attestation.Leads = r.Applied(), r.leader != nil && r.leader.ready()
		t.logTime = r.state.Ledger.Time
		r.prepareCall(call, &r.state.Ledger, r.host.time)
	}
	return true
}

func (t *pollTask) prepare(call *eval.Call) ([]*rows.Layer, bool) {
	// By now the gateway has asked elsewhere.
	if t.r.now()-t.arrived >= holdFor || !t.look(call) {
		t.cancel()
		return nil, false
	}
	return nil, true
}

func (t *pollTask) evaluate(e eval.Evaluator, call *eval.Call) {
	t.reply.Body = e.Evaluate(call, t.Body)
}

func (t *pollTask) finish(call *eval.Call) {
	t.r.host.release(&t.request)
	t.conclude(call)
}

func (t *pollTask) cancel() { t.r.host.release(&t.request) }

func (t *pollTask) conclude(call *eval.Call) {
	inBucket := func(key []byte) bool { return bucketOfRow(key) == t.Poll.Bucket }
	if call.Unfinished || call.Panic != "" || len(t.reply.Body) >= wire.LargeBytes || call.Expired > t.logTime ||
		(t.Poll.Bucket != 0 && !call.Tx.ReadWithin(cluster.RowPrefixLen, inBucket)) {
		t.reply = wire.Reply{Status: wire.LeaderOnly, Term: t.reply.Term}
	}
	t.reply.Attestation.Unexpired = call.Unexpired
	t.r.host.reply(&t.request, t.reply)
}
