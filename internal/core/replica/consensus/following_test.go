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

// outcome describes all that a rig has done since the last call.
func (r *rig) outcome() string {
	r.drain()
	term, lead, leads := r.Role()
	s := fmt.Sprintf("term %d lead %d %t, hard %+v, %d syncs, %d applied, log", term, lead, leads, r.hard, r.syncs, len(r.applied))
	for _, e := range slices.Concat(r.entries, r.applied) {
		s += fmt.Sprintf(" %d/%d", e.GetIndex(), e.GetTerm())
	}
	for _, list := range [][]wire.ShardMessage{r.sent, r.promises} {
		s += "\n"
		for _, m := range list {
			s += fmt.Sprint(m.Kind, m.From, m.To, m.Term, m.Index, m.LogTerm, m.Commit, m.Reject, m.Hint, len(m.Entries), "; ")
		}
	}
	r.sent, r.promises = nil, nil
	return s
}

// leaders makes up what a series of leaders might send: late, repeated and out of order.
type leaders struct {
	rand *rand.Rand
	// terms has the term of each entry of the latest leader's log, by index.
	terms        []uint64
	term, commit uint64
	said         []wire.ShardMessage
}

func (l *leaders) next(followerLast uint64) wire.ShardMessage {
	last := uint64(len(l.terms) - 1)
	m := wire.ShardMessage{Kind: wire.Append, From: cluster.ReplicaID(2 + l.term%2), To: 1, Term: l.term}
	switch n := l.rand.IntN(40); {
	case n == 0:
		l.term++
		l.terms = append(l.terms[:l.commit+1+l.rand.Uint64N(last-l.commit+1)], l.term)
		return l.next(followerLast)
	case n < 3:
		m.Kind, m.Term, m.Index, m.LogTerm = []wire.ShardKind{wire.PreVote, wire.Vote}[n-1], l.term+uint64(2-n), last, l.terms[last]
		return m
	case n < 9 && len(l.said) > 0:
		return l.said[len(l.said)-1-l.rand.IntN(min(len(l.said), 6))]
	case n < 16:
		l.commit += l.rand.Uint64N(last - l.commit + 1)
	}
	for range l.rand.IntN(3) {
		l.terms = append(l.terms, l.term)
	}
	m.Index, m.Commit = min(last, followerLast), l.commit
	if l.rand.IntN(4) == 0 {
		m.Index = last - l.rand.Uint64N(min(last, 5))
	}
	m.LogTerm = l.terms[m.Index]
	for i := m.Index + 1; i < uint64(len(l.terms)) && l.rand.IntN(8) > 0; i++ {
		m.Entries = append(m.Entries, &raftpb.Entry{Index: new(i), Term: new(l.terms[i])})
	}
	m.Entries = slices.Clip(m.Entries)
	l.said = append(l.said, m)
	return m
}

func TestAFollowersRoutineIsWhatTheLibraryWouldDo(t *testing.T) {
	routines, handOvers := 0, 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		ours, library := newRig(t, threeVoters()), newRig(t, threeVoters())
		l := leaders{rand: random, terms: []uint64{0, 1}, term: 2, commit: 1}
		for step := range 100 {
			_, last := library.Bounds()
			m := l.next(last)
			if index := min(l.commit, last); random.IntN(6) == 0 && library.holds(index, l.terms[index]) {
				m = wire.ShardMessage{Kind: wire.Heartbeat, From: cluster.ReplicaID(2 + l.term%2), To: 1, Term: l.term, Commit: index}
			}
			ours.Step(&m)
			_ = library.library().Step(toRaft(&m))
			if ours.raw == nil {
				routines++
			}
			if n := random.IntN(30); n < 2 { // before the drain
				if ours.raw == nil {
					handOvers++
				}
				act := []func(*Node){(*Node).ForgetLeader, (*Node).Campaign}[n]
				act(ours.Node)
				act(library.Node)
			}
			if got, want := ours.outcome(), library.outcome(); got != want {
				t.Fatalf("seed %d, step %d, after %+v:\n%s\nwhere the library has\n%s", seed, step, m, got, want)
			}
		}
	}
	if routines < 10000 || handOvers < 500 {
		t.Errorf("only %d messages were routine, and %d of those handed over", routines, handOvers)
	}
}

func TestAFollowersRoutineAllocatesNothing(t *testing.T) {
	r := newRig(t, threeVoters()).follow()
	m := wire.ShardMessage{Kind: wire.Append, From: 2, To: 1, Term: 2, Index: 2, LogTerm: 2}
	if n := testing.AllocsPerRun(100, func() { r.promises = r.promises[:0]; r.hear(m) }); n != 0 || len(r.promises) != 1 {
		t.Errorf("an append took %v allocations, and led to the promises %+v", n, r.promises)
	}
}

func TestAFollowerKeepsAConfigurationThatTheLibraryNeverSaw(t *testing.T) {
	r := newRig(t, threeVoters()).follow()
	r.Follow(2, 2, 2)
	r.drain()
	grown := configOf(cluster.Voter, cluster.Voter, cluster.Voter, cluster.Voter)
	r.ApplyConfig(threeVoters(), grown)
	r.Campaign()
	if asked := r.take(wire.PreVote); len(asked) != 3 {
		t.Errorf("it asked %+v, want the three other voters", asked)
	}
}

func BenchmarkMakingTheLibrarysNodeAgain(b *testing.B) {
	r := newRig(nil, configOf(cluster.Voter, cluster.Voter, cluster.Voter, cluster.Voter, cluster.Voter, cluster.Learner)).follow()
	for b.Loop() {
		r.Follow(2, 2, 2)
		r.library()
		r.drain()
	}
}
