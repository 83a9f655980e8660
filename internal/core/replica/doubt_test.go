package replica

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/wal"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// loneNode is the machine of replica 1 of five. A test plays the other four.
type loneNode struct {
	*Host
	logDisk
	mark []byte
	sent []wire.ShardMessage
}

func (n *loneNode) Load() []byte                          { return n.mark }
func (n *loneNode) Store(mark []byte)                     { n.mark = slices.Clone(mark) }
func (n *loneNode) Send(_ cluster.Contact, f *wire.Frame) { n.sent = append(n.sent, f.Shard...) }

// logDisk has only a log.
type logDisk struct {
	disk.Disk
	log     []disk.LogRecord
	syncing []func()
}

func (*logDisk) Damaged(rows.Span) bool { return false }

func (n *logDisk) Append(records []disk.LogRecord, done func()) {
	n.log, n.syncing = append(n.log, records...), append(n.syncing, done)
}

func startLoneNode(t *testing.T, boot cluster.BootID, log []disk.LogRecord, mark []byte) *loneNode {
	t.Helper()
	n, random := &loneNode{logDisk: logDisk{log: slices.Clone(log)}, mark: mark}, rand.New(rand.NewPCG(uint64(boot), 0))
	var machines []cluster.Machine
	for id := range cluster.NodeID(5) {
		machines = append(machines, cluster.Machine{ID: id + 1, Pool: cluster.PoolID((id + 1).String())})
	}
	out := wire.NewOutbox(n)
	table := roster.New(machines[0], out, random, time.Second)
	table.Merge(machines)
	n.Host = NewHost(Env{
		Spec: cluster.Spec{Shards: manyShards + 1, Cells: 1}, Roster: table, Out: out, Disk: &n.logDisk, Marks: n, Boot: boot << 40,
		Rand: random, Log: slog.New(slog.DiscardHandler), Memory: budget.ForNode(256 << 20),
	}, time.Second)
	state := firstState(1, cluster.NewConfig(machines))
	if err := n.Open(disk.Contents{States: map[cluster.ShardID][]byte{0: codec.Marshal(&state)}, Log: log}); err != nil {
		t.Fatal(err)
	}
	n.settle()
	return n
}

func (n *loneNode) settle() {
	for n.Flush(); len(n.syncing) > 0; n.Flush() {
		done := n.syncing[0]
		n.syncing = n.syncing[1:]
		done()
	}
	n.Out.Flush()
}

func (n *loneNode) hear(m wire.ShardMessage) *Replica {
	m.To = 1
	n.Receive(cluster.NodeID(m.From), &m)
	n.settle()
	return n.Replica(0)
}

// hearAdmission has the leader of term 2 append an entry that names a member's nonce.
func (n *loneNode) hearAdmission(id cluster.ReplicaID, nonce, commit uint64) *Replica {
	log := &n.Replica(0).log
	admission := &raftpb.Entry{Index: new(log.last() + 1), Term: new(uint64(2)), Data: entry.AppendAdmission(nil, id, nonce)}
	return n.hear(wire.ShardMessage{Kind: wire.Append, From: 5, Term: 2, Index: log.last(), LogTerm: log.lastTerm(), Commit: commit, Entries: []*raftpb.Entry{admission}})
}

// campaign brings the replica to ask for votes in term 3.
func (n *loneNode) campaign(t *testing.T) (request wire.ShardMessage) {
	t.Helper()
	n.hear(wire.ShardMessage{Kind: wire.Offer, From: 5, Term: 2})
	n.hear(wire.ShardMessage{Kind: wire.TimeoutNow, From: 5, Term: 2})
	if request = n.sent[len(n.sent)-1]; request.Kind != wire.Vote {
		t.Fatalf("the replica sends %+v, want a Vote", request)
	}
	return request
}

func admittedLoneNode(t *testing.T) *loneNode {
	t.Helper()
	n := startLoneNode(t, 1, nil, nil)
	if r := n.hearAdmission(1, n.Replica(0).voice.doubt, 1); !r.Doubtful() {
		t.Fatalf("an entry that has not committed admits %v", r)
	}
	if r := n.hear(wire.ShardMessage{Kind: wire.Committed, From: 5, Term: 2, Commit: 2, LogTerm: 2}); r.Doubtful() {
		t.Fatalf("its committed entry does not admit %v", r)
	}
	return n
}

func TestCandidateFencesByItsLog(t *testing.T) {
	n := admittedLoneNode(t)
	n.hearAdmission(2, 0xbeef0, 2)
	vote := wire.ShardMessage{Kind: wire.VoteReply, Term: 3, Hint: n.campaign(t).Hint}
	vote.From = 3
	n.hear(vote)
	if vote.From, vote.Token = 2, 2; n.hear(vote).Leads() {
		t.Fatal("a superseded incarnation's vote counted")
	}
	if last := n.sent[len(n.sent)-1]; last.Kind != wire.Superseded || last.To != 2 || last.Index != 3 {
		t.Errorf("it is sent %+v, want Superseded at 3", last)
	}
	if vote.Token = 3; !n.hear(vote).Leads() {
		t.Error("its successor's vote did not count")
	}
}

func TestVotesForATwinDoNotCount(t *testing.T) {
	n := admittedLoneNode(t)
	own := n.campaign(t).Hint
	for _, run := range []uint64{own + 1, own} {
		n.hear(wire.ShardMessage{Kind: wire.VoteReply, From: 2, Term: 3, Hint: run})
		if r := n.hear(wire.ShardMessage{Kind: wire.VoteReply, From: 3, Term: 3, Hint: run}); r.Leads() != (run == own) {
			t.Errorf("with votes for run %x, run %x leads: %t", run, own, r.Leads())
		}
	}
}

func TestCommitThatRestsOnATwinsLogIsIgnored(t *testing.T) {
	n := admittedLoneNode(t)
	n.hearAdmission(2, 0xbeef0, 2)
	if r := n.hear(wire.ShardMessage{Kind: wire.Heartbeat, From: 4, Term: 3, Commit: 3, LogTerm: 3}); r.Applied() != 2 {
		t.Errorf("entry 3 of term 2 was applied for one of term 3: %v", r)
	}
}

func TestLaterAdmissionEndsAVoice(t *testing.T) {
	n := admittedLoneNode(t)
	if r := n.hearAdmission(1, 0xbeef0, 2); !r.Doubtful() {
		t.Errorf("it still counts with its twin's admission in its log: %v", r)
	}
	if r := startLoneNode(t, 2, n.log, n.mark).Replica(0); !r.Doubtful() {
		t.Errorf("a mark overrode a later admission: %v", r)
	}
}

func TestMarkVouchesOnlyForACompleteDisk(t *testing.T) {
	n := admittedLoneNode(t)
	image := slices.Clone(n.log)
	n.hearAdmission(2, 0xbeef0, 2)
	next := startLoneNode(t, 2, n.log, n.mark)
	doubter := startLoneNode(t, 3, n.log, nil)
	for _, c := range []struct {
		start   string
		log     []disk.LogRecord
		mark    []byte
		resumes bool
	}{
		{"a crash", n.log, n.mark, true},
		{"a second crash", next.log, next.mark, true},
		{"a power loss", n.log, nil, false},
		{"a power loss and then a crash", doubter.log, doubter.mark, false},
		{"an image from earlier in the run", image, n.mark, false},
		{"an image from before its successor", n.log, next.mark, false},
	} {
		if r := startLoneNode(t, 9, c.log, c.mark).Replica(0); r.Doubtful() == c.resumes {
			t.Errorf("after %s it resumes: %t, want %t", c.start, !c.resumes, c.resumes)
		}
	}
	if n.Stop(); wal.Resumes(n.mark) {
		t.Error("a stop left the mark in memory, so its run could have two successors")
	}
}

// A majority that was down during a recovery must hear that it is fenced before it can elect a leader.
func TestResumedReplicaWaitsForItsCellBeforeItCampaigns(t *testing.T) {
	before := admittedLoneNode(t)
	n := startLoneNode(t, 2, before.log, before.mark)
	for i, checking := range []bool{true, false} {
		n.Inquiry.Checking = checking
		n.Advance(time.Duration(i+1)*time.Minute, cluster.Moment{})
		n.settle()
		if campaigns := slices.ContainsFunc(n.sent, func(m wire.ShardMessage) bool { return m.Kind == wire.PreVote }); campaigns == checking {
			t.Errorf("while checking is %t it campaigns: %t", checking, campaigns)
		}
	}
}

// Its next admission must be carried by doubtful voters too, so proposing that may not make it old again.
func TestAnOldDiskThatWasAdmittedStaysCaughtUp(t *testing.T) {
	first := admittedLoneNode(t)
	n := startLoneNode(t, 2, first.log, nil)
	n.Inquiry = Inquiry{Old: true, Since: []uint32{n.Lineage()}}
	if r := n.hearAdmission(1, n.Replica(0).voice.doubt, 2); !r.Facts().OldDisk {
		t.Errorf("an admission that has not committed clears an old disk: %v", r)
	}
	n.Inquiry.Since = append(n.Inquiry.Since, first.Lineage())
	if r := n.Replica(0); r.Facts().OldDisk {
		t.Errorf("it was admitted since its disk was found old, and still counts as old: %v", r)
	}
	if r := n.hearAdmission(1, 77<<32|2, 2); !r.Facts().OldDisk {
		t.Errorf("a twin's later admission leaves it cleared: %v", r)
	}
}

// A pre-vote is also refused for its term. Taking that for a veto would cost the best candidate another minute.
func TestOnlyALongerLogVetoesDoubtfulVotes(t *testing.T) {
	// refusal is the answer to a pre-vote for an old term, from a voter with so many entries after its admission.
	refusal := func(entries int) wire.ShardMessage {
		voter := admittedLoneNode(t)
		for range entries {
			voter.hearAdmission(2, 0xbeef0, 2)
		}
		voter.hear(wire.ShardMessage{Kind: wire.PreVote, From: 5, Term: 1})
		return voter.sent[slices.IndexFunc(voter.sent, func(m wire.ShardMessage) bool { return m.Kind == wire.PreVoteReply })]
	}
	later := func(m wire.ShardMessage) wire.ShardMessage {
		m.Term++
		return m
	}
	for _, c := range []struct {
		voter   string
		refusal wire.ShardMessage
		vetoes  bool
	}{
		{"a shorter log", refusal(0), false},
		{"the same log", refusal(1), false},
		{"a longer log", refusal(2), true},
		{"a longer log and a later term", later(refusal(2)), true},
		{"a shorter log and a later term", later(refusal(0)), false},
		{"a log that it does not name", wire.ShardMessage{Kind: wire.PreVoteReply, Term: 2, Reject: true}, true},
	} {
		before := admittedLoneNode(t)
		before.hearAdmission(2, 0xbeef0, 2)
		n := startLoneNode(t, 2, before.log, nil)
		n.replicas[0].voice.founder = true
		n.Advance(2*absentFor, cluster.Moment{})
		n.settle()
		c.refusal.From = 5
		n.hear(c.refusal)
		if c.refusal.Term > 2 { // that ends the round, so wait for the next
			n.Advance(2*absentFor+5*time.Second, cluster.Moment{})
			n.settle()
		}
		for _, from := range []cluster.ReplicaID{2, 3, 4} {
			n.hear(wire.ShardMessage{Kind: wire.PreVoteReply, From: from, Term: c.refusal.Term + 1, Doubt: 2, Standing: cluster.Checked | cluster.Waited})
		}
		if runs := slices.ContainsFunc(n.sent, func(m wire.ShardMessage) bool { return m.Kind == wire.Vote }); runs == c.vetoes {
			t.Errorf("after a refusal by a voter with %s, it asks for votes: %t", c.voter, runs)
		}
	}
}
