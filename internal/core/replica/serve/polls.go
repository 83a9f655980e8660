package serve

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/invariant"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/reads"
)

// This file is a voter's side of a quorum read, which its gateway decides
// (router/poll.go). The rules, and why they hold, are in docs/replication.md.

func (s *Shard) answerPoll(q *request) {
	if !s.group.LearnCommit(q.Poll.Committed) {
		return
	}
	if s.leader != nil {
		s.leader.requests++
	}
	t, call := pollTask{shard: s, request: *q}, s.front.inlineCall()
	switch {
	case !t.look(call):
	case q.Poll.Want == wire.WantValue || (q.Poll.Want == wire.WantValueIfStale && s.leader != nil && s.serverLacks(q, t.reply.Attestation.Written)):
		call.Tx.Begin(rows.Overlay{Base: &s.recent})
		if q.Poll.Also[0] == 0 {
			call.Room = s.front.values.rest()
		}
		if t.evaluate(s.front.Evaluator, call); call.Unfinished && call.Blocked == nil && call.Needs == eval.Light {
			q.Body = bytes.Clone(q.Body)
			s.offload(&s.jobs, &pollTask{shard: s, request: *q}, eval.Light)
		} else {
			s.front.values.used += len(t.reply.Body)
			t.finish(call)
		}
	default:
		s.front.reply(q, t.reply)
	}
}

// stepRoom has the values of the polls that are answered within one step.
type stepRoom struct {
	bytes [16 << 10]byte
	used  int
}

// Sent says that every answer so far has left the outbox. Advance does not show that, since it may come in the middle of a step.
func (f *Front) Sent() {
	invariant.Spoil(f.values.bytes[:min(f.values.used, len(f.values.bytes))])
	f.values.used = 0
}

func (r *stepRoom) rest() []byte { return r.bytes[min(r.used, len(r.bytes)):][:0] }

// pollTask is a poll that wants a value.
type pollTask struct {
	shard *Shard
	request
	reply   wire.Reply
	logTime cluster.Millis
}

// look fixes the moment that the answer speaks of. If it reports false, it has declined the poll.
func (t *pollTask) look(call *eval.Call) bool {
	s := t.shard
	attestation, ok := s.group.Attest(t.Poll.Bucket)
	t.reply = wire.Reply{Status: wire.Attested, Term: s.group.Term(), Attestation: attestation}
	if t.Poll.Want == wire.WantValueIfStale && s.leader == nil {
		t.reply.Leader = s.group.LiveLeader()
	}
	if ok && t.Depth < s.depth() { // what a voter that attests has applied is saved
		s.refuse(&t.request, wire.Split)
		return false
	}
	if !ok || t.Depth > s.depth() {
		if t.reply.Status = wire.Declined; s.leader != nil {
			t.reply.Status = wire.LeaderOnly
		}
		s.front.reply(&t.request, t.reply)
		return false
	}
	t.reply.Since = s.group.Since(t.Poll.Bucket)
	if t.Poll.Want != wire.WantAttestation {
		t.reply.Index, t.reply.Attestation.Leads = s.group.Applied(), s.leader != nil && s.leader.tip != nil
		t.logTime = s.ledger.Time
		s.prepareCall(call, s.ledger, s.time())
	}
	return true
}

func (t *pollTask) prepare(call *eval.Call) ([]*rows.Layer, bool) { return nil, t.look(call) }

func (t *pollTask) evaluate(e eval.Evaluator, call *eval.Call) {
	t.reply.Body = e.Evaluate(call, t.Body)
}

func (t *pollTask) fail()   { t.shard.giveUp(&t.request) }
func (t *pollTask) cancel() { t.fail() }

func (t *pollTask) finish(call *eval.Call) {
	if call.Unfinished || call.Panic != "" || len(t.reply.Body) >= wire.LargeBytes || call.Expired > t.logTime || !keptTo(t.Poll.Bucket, call) {
		t.reply = wire.Reply{Status: wire.LeaderOnly, Term: t.reply.Term}
	}
	if dependsOnTime(call) {
		t.reply.Since = 0
	}
	t.reply.Attestation.Unexpired = call.Unexpired
	t.shard.front.reply(&t.request, t.reply)
}

// keptTo reports whether a read has used only the rows of a bucket.
func keptTo(bucket wire.Bucket, call *eval.Call) bool {
	inBucket := func(key []byte) bool { return reads.BucketOf(key) == bucket }
	return bucket == 0 || call.Tx.ReadWithin(cluster.RowPrefixLen, inBucket)
}

// dependsOnTime reports whether the same rows may have given a read another reply a moment earlier.
func dependsOnTime(call *eval.Call) bool { return call.Expired != 0 || call.ToldTime }
