package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// pair is a leader that works without the library, and its oracle. Both get the same input.
type pair struct {
	ours, library *rig
	rand          *rand.Rand
	// members are played by the library too. They get what ours sends, late, twice or never.
	members map[cluster.ReplicaID]*rig
	mail    []wire.ShardMessage
	// configs has the current configuration, and then those to come.
	configs []*cluster.Config
}

func (p *pair) both(act func(*rig)) {
	act(p.ours)
	act(p.library)
}

// newPair elects both in term 5. Some members have a tail of term 2 or 4, which the leaders lack.
func newPair(t *testing.T, seed uint64) *pair {
	const v, l, in, out = cluster.Voter, cluster.Learner, cluster.Incoming, cluster.Outgoing
	p := &pair{rand: rand.New(rand.NewPCG(seed, 0)), members: map[cluster.ReplicaID]*rig{}, configs: []*cluster.Config{
		configOf(v, v, v, v, v), configOf(v, v, v, v, v, l), configOf(v, v, out, out, v, in), configOf(v, v, l, l, v, v),
		configOf(out, v, in, l, v, v), configOf(l, v, v, l, v, v),
	}}
	withLog := func(id cluster.ReplicaID, terms ...uint64) *rig {
		r := newRig(t, p.configs[0])
		for i, term := range terms {
			r.entries = append(r.entries, wire.OneEntry(uint64(i+2), term, raftpb.EntryNormal, nil)...)
		}
		r.hard.Term = 4
		r.Node = New(Options{ID: id, Hard: r.hard, Config: p.configs[min(id/6, 1)], Applied: 1, Log: r, MessageBytes: 1 << 20, ApplyBytes: 1 << 20})
		return r
	}
	p.ours, p.library = withLog(1, 1, 1, 3, 3), withLog(1, 1, 1, 3, 3)
	p.library.libraryOnly = true
	for id := cluster.ReplicaID(2); id <= 6; id++ {
		terms := [][]uint64{{1, 1, 3, 3, 4, 4}, {1, 2, 2, 2, 2, 2, 2}, {1, 1, 3, 3}}[p.rand.IntN(3)]
		p.members[id] = withLog(id, terms[:p.rand.IntN(len(terms)+1)]...)
	}
	p.both(func(r *rig) {
		r.Campaign()
		for _, kind := range []wire.ShardKind{wire.PreVoteReply, wire.VoteReply} {
			r.sync()
			r.hear(wire.ShardMessage{Kind: kind, From: 2, Term: 5})
			r.hear(wire.ShardMessage{Kind: kind, From: 3, Term: 5})
		}
	})
	return p
}

func (p *pair) deliver(m wire.ShardMessage) {
	if m.To == 1 {
		p.both(func(r *rig) { r.hear(m) })
		return
	}
	member := p.members[m.To]
	member.Step(&m)
	member.sync()
	p.mail = append(p.mail, member.take(wire.AppendReply)...)
}

func (p *pair) act() {
	from := cluster.ReplicaID(2 + p.rand.IntN(4))
	switch n := p.rand.IntN(1000); {
	case n < 2:
		kinds := []wire.ShardKind{wire.Vote, wire.AppendReply, wire.Heartbeat, wire.PreVoteReply, wire.VoteReply}
		m := wire.ShardMessage{Kind: kinds[p.rand.IntN(len(kinds))], From: from, Term: 6, Index: 1000, LogTerm: 4 + p.rand.Uint64N(2), Reject: n == 0}
		p.both(func(r *rig) { r.hear(m) })
	case n < 10:
		m := wire.ShardMessage{Kind: []wire.ShardKind{wire.Vote, wire.Append}[n%2], From: from, Term: 4 + p.rand.Uint64N(2), Index: 1, LogTerm: 1}
		p.both(func(r *rig) { r.hear(m) })
	case n < 20 && len(p.configs) > 1:
		p.both(func(r *rig) { r.ApplyConfig(p.configs[0], p.configs[1]) })
		p.configs = p.configs[1:]
	case n < 100:
		p.both(func(r *rig) { r.Resend(from, 5) })
	case n < 150:
		p.both((*rig).sync)
	case n < 250:
		p.both(func(r *rig) {
			for range 1 + n%2 {
				_ = r.Propose([]byte{byte(n)})
			}
		})
	case len(p.mail) > 0:
		at := min(p.rand.IntN(8)/6*p.rand.IntN(9), len(p.mail)-1)
		m := p.mail[at]
		if n%20 != 0 {
			p.mail = slices.Delete(p.mail, at, at+1)
		}
		if n%20 != 1 {
			p.deliver(m)
		}
	}
}

// compare posts what ours has sent. The two may send other appends, but must agree on all else.
func (p *pair) compare() error {
	p.mail = append(p.mail, p.ours.take(wire.Append)...)
	p.library.take(wire.Append)
	describe := func(r *rig) string {
		promises := r.promises
		r.promises = slices.DeleteFunc(slices.Clone(promises), func(m wire.ShardMessage) bool { return m.To != 1 })
		r.promises = r.promises[max(len(r.promises)-1, 0):] // which covers those before
		defer func() { r.promises = promises }()
		return r.outcome()
	}
	if got, want := describe(p.ours), describe(p.library); got != want {
		return fmt.Errorf("%s\nwhere the library has\n%s", got, want)
	}
	return nil
}

// settle delivers everything, which must leave every member with the leader's log.
func (p *pair) settle() error {
	for _, m := range p.configs[0].Members[1:] {
		for round := range 2 {
			if round == 1 {
				p.both(func(r *rig) { r.Resend(m.ID, 5) })
			}
			for err := p.compare(); len(p.mail) > 0; err = p.compare() {
				if err != nil {
					return err
				}
				next := p.mail[0]
				p.mail = p.mail[1:]
				p.deliver(next)
			}
		}
		same := func(a, b *raftpb.Entry) bool { return a.GetTerm() == b.GetTerm() && slices.Equal(a.Data, b.Data) }
		if log := p.members[m.ID].entries; !slices.EqualFunc(log, p.ours.entries, same) {
			return fmt.Errorf("member %d has another log, of %d entries for %d: %+v", m.ID, len(log), len(p.ours.entries), p.ours.feeds)
		}
	}
	return nil
}

func TestALeaderCommitsWhatTheLibraryWould(t *testing.T) {
	committed, deposed := 0, 0
	for seed := range uint64(150) {
		p := newPair(t, seed)
		for step := 0; step < 400 && p.ours.inOffice(); step++ {
			p.act()
			if err := p.compare(); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		if committed += len(p.ours.applied); !p.ours.inOffice() {
			deposed++
		} else if err := p.settle(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if committed < 2500 || deposed < 25 || deposed > 125 {
		t.Errorf("%d entries were committed, and %d leaders deposed", committed, deposed)
	}
}

func TestAMemberThatAnswersNothingIsSentABoundedAmount(t *testing.T) {
	r := newRig(t, threeVoters()).elect(2)
	r.ack(2, 2)
	const most = maxLoads * loadBytes / leastAppendBytes
	for range 2 * most {
		r.propose()
	}
	if sent := len(r.take(wire.Append)); sent != most {
		t.Errorf("it sent %d appends, want %d", sent, most)
	}
	r.ack(2, 2+most/2)
	if sent := r.take(wire.Append); len(sent) != 1 || len(sent[0].Entries) != most {
		t.Errorf("after an answer it sent %d appends, want the rest in one", len(sent))
	}
}
