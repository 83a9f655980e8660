package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// maxDeferred bounds the promises that wait on a hung disk. To Raft, more are lost messages.
const maxDeferred = 4096

// deferred is a promise, an acknowledgement or a vote, that must not leave
// before a batch of the log is durable. With no message it ends the doubt.
type deferred struct {
	batch   uint64
	message *raftpb.Message
}

// drain carries out all the work that Raft has ready.
func (r *Replica) drain() {
	for r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		var toStore, toApply *raftpb.Message
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				toStore = m
				r.store(&ready)
			case raftpb.MsgStorageApply:
				toApply = m
			default:
			}
		}
		r.noteRole()
		for _, m := range ready.Messages {
			if m != toStore && m != toApply {
				r.sendRaft(m)
			}
		}
		for _, m := range toStore.GetResponses() {
			if m.GetType() == raftpb.MsgStorageAppendResp {
				// The entries can be read back from memory at once. So a leader applies
				// what others have made durable without waiting for its own disk.
				r.step(m)
			} else if len(r.afterSync) < maxDeferred || m.GetTo() == uint64(r.ID()) {
				if m.GetType() == raftpb.MsgVoteResp {
					m.RejectHint = new(r.election.asker)
				}
				r.afterSync = append(r.afterSync, deferred{r.lastBatch, m})
			}
		}
		if toApply != nil {
			r.apply(toApply)
		}
		r.keepPromises()
	}
}

// store puts new entries and hard state in the log.
func (r *Replica) store(ready *raft.Ready) {
	if h := ready.HardState; h != nil {
		r.state.Hard = disk.HardState{Term: h.GetTerm(), Vote: cluster.ReplicaID(h.GetVote()), Commit: h.GetCommit()}
		r.changed = true
	}
	if len(ready.Entries) > 0 {
		cut := ready.Entries[0].GetIndex() <= r.log.last()
		r.log.append(ready.Entries)
		r.trackAdmissions(ready.Entries, cut)
		r.trackSummary(ready.Entries, cut)
	}
	if ready.MustSync {
		r.writeRecord(ready.Entries)
	}
}

// record returns a log record of entries that the log holds. The commit index
// always goes with them: Raft's guard against campaigning under an outdated
// configuration rests on it.
func (r *Replica) record(entries []*raftpb.Entry) disk.LogRecord {
	rec := disk.LogRecord{Shard: r.shard, Life: r.state.Life, Hard: r.state.Hard, Entries: entries}
	if len(entries) > 0 {
		rec.PrevTerm, _ = r.log.term(entries[0].GetIndex() - 1)
	}
	return rec
}

func (r *Replica) writeRecord(entries []*raftpb.Entry) {
	r.host.journal.add(r, r.record(entries))
}

// keepPromises releases what was waiting for the part of the log that is now durable.
func (r *Replica) keepPromises() {
	for len(r.afterSync) > 0 && r.afterSync[0].batch <= r.host.journal.synced {
		m := r.afterSync[0].message
		r.afterSync = dropFront(r.afterSync, 1)
		r.keepPromise(m)
	}
}

func (r *Replica) keepPromise(m *raftpb.Message) {
	switch {
	case m == nil:
		r.endDoubt(func(nonce uint64) bool { return nonce == r.doubt })
	case m.GetTo() == uint64(r.ID()):
		own := r.fromRaft(m)
		r.sign(&own)
		r.handle(&own)
	default:
		r.sendRaft(m)
	}
}

// step hands Raft a message. Its only errors are for messages that it ignores.
func (r *Replica) step(m *raftpb.Message) {
	if r.raft != nil {
		_ = r.raft.Step(m)
		r.touch()
	}
}

// noteRole follows Raft into and out of leadership. It must run before anything
// relies on r.leader after a message that may have changed the term.
func (r *Replica) noteRole() {
	status := r.raft.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if r.leader != nil && (!leads || r.leader.term != status.GetTerm()) {
		r.leader.resign()
	}
	if leads && r.leader == nil {
		r.lead(status.GetTerm())
	}
	r.noteLeader(cluster.ReplicaID(status.Lead))
}
