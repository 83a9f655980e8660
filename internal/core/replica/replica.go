// Package replica keeps a node's replicas: one Raft group for each shard, and
// the Host that gives them one log, one timer and one outbox. It does no I/O.
//
// Raft is never ticked. A replica with nothing outstanding is asleep and costs
// nothing; timeouts are this package's own, so that a seed replays them.
//
// A write is evaluated by the leader (writes.go), proposed as changed rows
// (entry.go), applied (apply.go) and acknowledged once saved in three pools (saved.go). A
// read waits for a round that confirms the leader (reads.go). A move is a series
// of configurations (reconfigure.go) around a copy (copies.go, install.go).
package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Replica is one node's copy of one shard.
type Replica struct {
	host  *Host
	shard cluster.ShardID
	span  rows.Span
	raft  *raft.RawNode // nil before it starts and after it closes
	state State
	log   raftLog

	// The applied rows are recent over frozen over the disk. Frozen is being checkpointed.
	recent, frozen rows.Overlay
	cache          rowCache
	// stored is the applied index on disk, storedBefore that of the checkpoint
	// before, and changed whether state is ahead of disk.
	stored, storedBefore uint64
	changed              bool

	// doubt is this incarnation's nonce until it is admitted, and then zero; see doubt.go.
	doubt      uint64
	doubtSince time.Duration
	// admissions are as of the end of the log.
	admissions admissions
	// lastBatch is the host's log batch with this replica's latest record.
	lastBatch uint64
	afterSync []deferred

	// leader is nil unless this replica leads.
	leader   *leader
	election election
	// stranger is the last sender that the configuration does not list yet.
	stranger cluster.Member
	// held are requests that wait for a leader, or for this one to be ready.
	held []request
	// logSummary is nil until the replica is polled, and jobs are the polls that need the disk.
	logSummary *logSummary
	jobs       jobs

	// An awake replica is ticked. One that dozes gets only the lazy ticks.
	touched, awake, dozing bool
}

// Shard returns the replica's shard.
func (r *Replica) Shard() cluster.ShardID { return r.shard }

// ID returns the replica's id within its shard.
func (r *Replica) ID() cluster.ReplicaID { return r.state.Replica }

// Leads reports whether the replica takes itself for the leader.
func (r *Replica) Leads() bool { return r.leader != nil }

// Config returns the applied configuration.
func (r *Replica) Config() cluster.Config { return r.state.Config }

// Applied returns the index of the last applied entry.
func (r *Replica) Applied() uint64 { return r.state.Applied }

// Term returns the current term.
func (r *Replica) Term() uint64 { return r.state.Hard.Term }

// EntryTerm returns the term of an entry, if the log still has it.
func (r *Replica) EntryTerm(index uint64) (uint64, bool) { return r.log.term(index) }

// Rows returns the applied rows, for tests on a disk in memory, whose snapshots need no closing.
func (r *Replica) Rows() rows.Reader { return r.appliedOver(r.host.Disk.Snapshot(r.span)) }

func (r *Replica) String() string {
	s := fmt.Sprintf("shard %d replica %d term %d lead %d log %d..%d commit %d applied %d doubt %x held %d config %+v",
		r.shard, r.ID(), r.Term(), r.election.lead, r.log.prevIndex, r.log.last(), r.state.Hard.Commit, r.Applied(), r.doubt, len(r.held), r.state.Config)
	if r.leader != nil {
		s += r.leader.String()
	}
	return s
}

// start brings a replica to life, once its state is durable.
func (r *Replica) start() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                          uint64(r.ID()),
		Storage:                     raftStorage{r},
		Applied:                     r.Applied(),
		ElectionTick:                2,
		HeartbeatTick:               1,
		AsyncStorageWrites:          true,
		PreVote:                     true,
		StepDownOnRemoval:           true,
		DisableProposalForwarding:   true,
		DisableConfChangeValidation: true, // applyConfig checks more, and on every replica
		MaxSizePerMsg:               fullEntryBytes,
		MaxCommittedSizePerReady:    uint64(r.host.Memory.Unsaved),
		MaxInflightMsgs:             512,
		MaxInflightBytes:            8 << 20,
		Logger:                      quietLogger{},
	})
	if err != nil {
		panic(err)
	}
	r.raft = node
	r.writeRecord(nil) // so that its promises wait for a mark that covers the state it starts from
	r.touch()
	r.seekLeader()
}

// close ends a replica. Its promises that are not yet sent never will be.
func (r *Replica) close() {
	if r.leader != nil {
		r.leader.resign()
	}
	for i := range r.held {
		r.host.release(&r.held[i])
		r.refuse(&r.held[i], wire.NotLeader)
	}
	r.jobs.cancel()
	r.cache.clear()
	r.dropRuns(len(r.log.spilled))
	r.held, r.raft, r.afterSync = nil, nil, nil
}

// touch has the replica flushed at the end of this step.
func (r *Replica) touch() {
	if !r.touched {
		r.touched = true
		r.host.touched = append(r.host.touched, r)
	}
}

// wake has the replica ticked until it has nothing left to wait for.
func (r *Replica) wake() {
	r.dozing, r.host.alert = false, true
	if !r.awake {
		r.awake = true
		r.host.awake = append(r.host.awake, r)
	}
}

// tick handles timeouts, and reports whether the replica must stay awake.
func (r *Replica) tick() bool {
	r.expireHeld()
	if r.leader != nil {
		waiting, watching := r.leader.tick()
		r.dozing = !waiting && len(r.held) == 0
		return !r.dozing || watching
	}
	r.tickElection()
	return r.election.due != 0 || len(r.held) > 0
}

// flush turns what a step gathered into proposals, records and messages.
func (r *Replica) flush() {
	r.drain()
	if l := r.leader; l != nil {
		l.flush()
		r.drain()
		l.urgent = false
	}
}

// onPeerChange reacts to news of a machine.
func (r *Replica) onPeerChange(m *cluster.Member, restarted, returned bool) {
	switch {
	case r.leader != nil:
		r.leader.onPeerChange(m, restarted || returned)
	case m.ID == r.election.lead && (restarted || r.host.Roster.Get(m.Node).Silent()):
		r.loseLeader()
	case r.election.lead == 0 && (restarted || returned):
		r.hurryElection()
	}
}

// audit makes sure that a quiet replica is still what it takes itself for.
func (r *Replica) audit() {
	if r.leader != nil {
		r.leader.verifyFollowers()
	} else {
		r.questionLeader()
	}
}

func (r *Replica) now() time.Duration { return r.host.now }

// patience is the unit of the timeouts between replicas: 150 ms in a cell that is well.
func (r *Replica) patience() time.Duration { return r.host.Roster.Patience() }
