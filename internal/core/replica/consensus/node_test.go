package consensus

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// Each test pins something that the library does and package replica relies on.

// rig is replica 1, whose log starts after entry 1 of term 1. A test plays the other members.
type rig struct {
	*Node
	t       *testing.T
	prev    uint64
	entries []*raftpb.Entry
	// absent makes the log give no entries, as while they are in the spool.
	absent bool

	hard     disk.HardState
	syncs    int
	applied  []*raftpb.Entry
	sent     []wire.ShardMessage
	promises []wire.ShardMessage
}

func (r *rig) Bounds() (prev, last uint64) { return r.prev, r.prev + uint64(len(r.entries)) }

func (r *rig) Term(index uint64) (uint64, bool) {
	if prev, last := r.Bounds(); index <= prev || index > last {
		return 1, index == prev
	}
	return r.entries[index-r.prev-1].GetTerm(), true
}

func (r *rig) Entries(lo, hi, _ uint64) []*raftpb.Entry {
	if r.absent {
		return nil
	}
	return slices.Clone(r.entries[lo-r.prev-1 : hi-r.prev-1])
}

func configOf(roles ...cluster.Role) *cluster.Config {
	c := &cluster.Config{}
	for i, role := range roles {
		c.Members = append(c.Members, cluster.Member{ID: cluster.ReplicaID(i + 1), Role: role})
	}
	return c
}

func threeVoters() *cluster.Config { return configOf(cluster.Voter, cluster.Voter, cluster.Voter) }

func newRig(t *testing.T, c *cluster.Config) *rig {
	r := &rig{t: t, prev: 1, hard: disk.HardState{Term: 1, Commit: 1}}
	r.Node = New(Options{ID: 1, Hard: r.hard, Config: c, Applied: 1, Log: r, MessageBytes: 1 << 20, ApplyBytes: 1 << 20})
	return r
}

// drain does all the work that is ready, but keeps the promises back.
func (r *rig) drain() {
	for work, ok := r.Next(); ok; work, ok = r.Next() {
		if work.Hard.Term != 0 {
			r.hard = work.Hard
		}
		if len(work.Entries) > 0 {
			r.entries = append(r.entries[:work.Entries[0].GetIndex()-r.prev-1], work.Entries...)
		}
		if work.MustSync {
			r.syncs++
		}
		r.sent = work.AppendMessages(r.sent)
		work.Logged(func(m wire.ShardMessage) { r.promises = append(r.promises, m) })
		r.applied = append(r.applied, work.Committed...)
		work.Applied()
	}
}

// sync keeps every promise.
func (r *rig) sync() {
	for r.drain(); len(r.promises) > 0; r.drain() {
		m := r.promises[0]
		if r.promises = r.promises[1:]; m.To == r.id {
			r.Step(&m)
		} else {
			r.sent = append(r.sent, m)
		}
	}
}

func (r *rig) hear(m wire.ShardMessage) {
	m.To = 1
	r.Step(&m)
	r.drain()
}

func (r *rig) ack(from cluster.ReplicaID, index uint64) {
	r.Acknowledge(from, 2, index)
	r.drain()
}

// elect makes it the leader of term 2, with its first entry at index 2.
func (r *rig) elect(voters ...cluster.ReplicaID) *rig {
	r.Campaign()
	for _, kind := range []wire.ShardKind{wire.PreVoteReply, wire.VoteReply} {
		r.sync()
		for _, id := range voters {
			r.hear(wire.ShardMessage{Kind: kind, From: id, Term: 2})
		}
	}
	r.sync()
	r.sent = nil
	return r
}

// follow has it take entry 2 from replica 2, the leader of term 2.
func (r *rig) follow() *rig {
	r.hear(wire.ShardMessage{Kind: wire.Append, From: 2, Term: 2, Index: 1, LogTerm: 1, Entries: []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(2))}}})
	return r
}

func (r *rig) propose() {
	r.t.Helper()
	if err := r.Propose([]byte("x")); err != nil {
		r.t.Fatal(err)
	}
	r.drain()
}

func (r *rig) want(when string, term uint64, lead cluster.ReplicaID, commit uint64) {
	r.t.Helper()
	r.drain()
	const form = "term %d, leader %d, leads %t, commit %d"
	gotTerm, gotLead, leads := r.Role()
	if got, want := fmt.Sprintf(form, gotTerm, gotLead, leads, r.hard.Commit), fmt.Sprintf(form, term, lead, lead == 1, commit); got != want {
		r.t.Errorf("%s: %s; want %s", when, got, want)
	}
}

// take returns the messages of a kind that were sent, and forgets all.
func (r *rig) take(kind wire.ShardKind) []wire.ShardMessage {
	r.drain()
	sent := slices.DeleteFunc(r.sent, func(m wire.ShardMessage) bool { return m.Kind != kind })
	r.sent = nil
	return sent
}

func TestAcknowledgementsAndVotesArePromises(t *testing.T) {
	r := newRig(t, threeVoters()).follow()
	r.hear(wire.ShardMessage{Kind: wire.Vote, From: 3, Term: 3, Index: 2, LogTerm: 2})
	if len(r.sent) != 0 || len(r.promises) != 2 || r.promises[0].Kind != wire.AppendReply || r.promises[1].Kind != wire.VoteReply {
		t.Errorf("sent %+v and promised %+v; want nothing sent, and an acknowledgement and a vote promised", r.sent, r.promises)
	}
	if r.syncs != 2 || r.hard.Vote != 3 {
		t.Errorf("%d syncs and a vote for %d, want 2 and 3", r.syncs, r.hard.Vote)
	}
}

func TestACandidatesOwnVoteWaitsForItsDisk(t *testing.T) {
	r := newRig(t, threeVoters())
	r.Campaign()
	r.sync()
	r.want("while it asks for pre-votes", 1, 0, 1)
	r.hear(wire.ShardMessage{Kind: wire.PreVoteReply, From: 2, Term: 2})
	r.hear(wire.ShardMessage{Kind: wire.VoteReply, From: 2, Term: 2})
	r.want("before its sync", 2, 0, 1)
	r.sync()
	r.want("after it", 2, 1, 1)
}

func TestALeadersOwnEntryCountsOnlyOnceDurable(t *testing.T) {
	r := newRig(t, threeVoters()).elect(2)
	r.ack(2, 2)
	r.propose()
	r.ack(2, 3)
	r.want("with one durable copy", 2, 1, 2)
	r.ack(3, 3)
	r.want("with two, neither its own", 2, 1, 3)
	if len(r.applied) != 2 {
		t.Errorf("%d entries applied without its own disk, want 2", len(r.applied))
	}
}

func TestAcknowledgingAnEarlierTermCommitsNothing(t *testing.T) {
	r := newRig(t, threeVoters())
	r.hear(wire.ShardMessage{Kind: wire.Append, From: 2, Term: 1, Index: 1, LogTerm: 1, Entries: []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1))}}})
	r.elect(2)
	r.ack(2, 2)
	r.ack(3, 2)
	r.want("with entry 2 of term 1 everywhere", 2, 1, 1)
	r.ack(2, 3)
	r.want("with its own first entry", 2, 1, 3)
}

func TestFollowCommitsWithoutASyncOrAnAnswer(t *testing.T) {
	r := newRig(t, threeVoters()).follow()
	r.sync()
	r.sent, r.syncs = nil, 0
	r.Follow(2, 2, 2)
	r.want("after Follow", 2, 2, 2)
	if r.sync(); len(r.sent) != 0 || r.syncs != 0 {
		t.Errorf("sent %+v and synced %d times, want neither", r.sent, r.syncs)
	}
	r.Follow(3, 4, 0)
	r.want("in a later term, with no commit index", 4, 3, 2)
}

func TestCommitKeepsTheLeaderAndEndsACampaign(t *testing.T) {
	r := newRig(t, threeVoters()).follow()
	r.Commit(2)
	r.want("a follower", 2, 2, 2)

	r = newRig(t, threeVoters()).follow()
	r.Campaign()
	r.sync()
	r.Commit(2)
	r.hear(wire.ShardMessage{Kind: wire.PreVoteReply, From: 3, Term: 3})
	r.want("a candidate", 2, 0, 2)
}

func TestForgetLeaderKeepsTheTerm(t *testing.T) {
	r := newRig(t, threeVoters()).follow()
	r.ForgetLeader()
	r.want("after ForgetLeader", 2, 0, 1)
	r.hear(wire.ShardMessage{Kind: wire.PreVote, From: 3, Term: 3, Index: 2, LogTerm: 2})
	r.sync()
	if replies := r.take(wire.PreVoteReply); len(replies) != 1 || replies[0].Reject {
		t.Errorf("it answers %+v, want a pre-vote", replies)
	}
	r.want("after a pre-vote", 2, 0, 1)
}

func TestStepDownKeepsTheTerm(t *testing.T) {
	r := newRig(t, threeVoters()).elect(2)
	r.ack(2, 2)
	r.ack(3, 2)
	r.StepDown()
	r.want("with every follower active", 2, 0, 2)
	if r.Propose(nil) == nil {
		t.Error("a follower took a proposal")
	}
}

func TestLearnTermDeposesALeader(t *testing.T) {
	r := newRig(t, threeVoters()).elect(2)
	r.LearnTerm(7)
	r.want("after LearnTerm", 7, 0, 1)
}

func TestTimeoutNowSkipsPreVotes(t *testing.T) {
	r := newRig(t, threeVoters()).follow()
	r.hear(wire.ShardMessage{Kind: wire.TimeoutNow, From: 2, Term: 2})
	if votes := r.take(wire.Vote); len(votes) != 2 || votes[0].Term != 3 {
		t.Errorf("it sends %+v, want two requests for votes in term 3", votes)
	}
}

func TestResendGetsPastAPausedProbe(t *testing.T) {
	r := newRig(t, threeVoters()).elect(2)
	if r.propose(); len(r.take(wire.Append)) != 0 {
		t.Error("a second probe was sent before the first was answered")
	}
	r.Resend(2, 2)
	if appends := r.take(wire.Append); len(appends) != 1 || appends[0].To != 2 || len(appends[0].Entries) != 2 {
		t.Errorf("it sends %+v, want one append of two entries to 2", appends)
	}
	if next, probing := r.Progress(2); next != 2 || !probing {
		t.Errorf("before an answer next is %d and probing %t, want 2 and true", next, probing)
	}
	r.ack(2, 3)
	if next, probing := r.Progress(2); next != 4 || probing {
		t.Errorf("after one next is %d and probing %t, want 4 and false", next, probing)
	}
}

func TestEntriesThatAreNotInMemoryAreAskedForAgain(t *testing.T) {
	r := newRig(t, threeVoters()).elect(2)
	for _, r.absent = range []bool{true, false} {
		r.Resend(2, 2)
		if r.drain(); (len(r.sent) == 0) != r.absent {
			t.Errorf("with entries absent %t it sends %+v", r.absent, r.sent)
		}
	}
}

func TestAMemberBehindTheLogGetsNothing(t *testing.T) {
	r := newRig(t, threeVoters()).elect(2)
	r.hear(wire.ShardMessage{Kind: wire.AppendReply, From: 2, Term: 2, Reject: true, Index: 1})
	r.Resend(2, 2)
	r.drain()
	if next, _ := r.Progress(2); len(r.sent) != 0 || next > r.prev {
		t.Errorf("it sends %+v and next is %d; want nothing, and an index before the log", r.sent, next)
	}
}

func TestAJointConfigurationNeedsBothHalvesUntilItIsLeft(t *testing.T) {
	const v, l, in, out = cluster.Voter, cluster.Learner, cluster.Incoming, cluster.Outgoing
	first, learning, joint, last := threeVoters(), configOf(v, v, v, l), configOf(v, v, out, in), configOf(v, v, l, v)
	moved := newRig(t, first).elect(2)
	moved.ApplyConfig(first, learning)
	moved.ApplyConfig(learning, joint)
	for name, r := range map[string]*rig{"entered": moved, "started in": newRig(t, joint).elect(2)} {
		r.ack(3, 2)
		r.want(name+", with the old half", 2, 1, 1)
		r.ack(4, 2)
		r.want(name+", with both", 2, 1, 2)
		r.propose()
		r.sync()
		r.ack(4, 3)
		r.want(name+", with the new half", 2, 1, 2)
		if len(r.entries) != 2 {
			t.Errorf("%s: the library added an entry of its own", name)
		}
		r.ApplyConfig(joint, last)
		r.want(name+", once it is left", 2, 1, 3)
		r.ApplyConfig(last, configOf(v, v))
	}
}

func TestADemotedLeaderStepsDown(t *testing.T) {
	const v = cluster.Voter
	joint := configOf(cluster.Outgoing, v, v)
	r := newRig(t, joint).elect(2, 3)
	r.ApplyConfig(joint, configOf(cluster.Learner, v, v))
	r.want("as a learner", 2, 0, 1)
}

func TestConfigurationsAreProposedAsTheyAre(t *testing.T) {
	r := newRig(t, threeVoters()).elect(2)
	for version := range uint64(2) {
		if err := r.ProposeConfig(&cluster.Config{Version: version}); err != nil {
			t.Fatal(err)
		}
		r.drain()
		last := r.entries[len(r.entries)-1]
		if c, err := entry.ReadConfig(last); !entry.IsConfig(last) || err != nil || c.Version != version {
			t.Errorf("the entry %v has version %d, want %d: %v", last, c.Version, version, err)
		}
	}
}

func TestNoCampaignWithACommittedConfigurationStillToApply(t *testing.T) {
	r := &rig{t: t, prev: 1, entries: []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1)), Type: raftpb.EntryConfChangeV2.Enum()}}}
	r.Node = New(Options{ID: 1, Hard: disk.HardState{Term: 1, Commit: 2}, Config: threeVoters(), Applied: 1, Log: r, MessageBytes: 1 << 20})
	for _, want := range []int{0, 2} {
		r.Campaign()
		if got := len(r.take(wire.PreVote)); got != want {
			t.Errorf("it asks for %d pre-votes, want %d", got, want)
		}
	}
}

func TestTheLibrarysAssertionsPanic(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("a commit index past the end of the log was taken")
		}
	}()
	newRig(t, threeVoters()).Follow(2, 2, 9)
}
