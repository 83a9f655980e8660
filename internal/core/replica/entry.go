package replica

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A normal entry is a run of items, each a tag and its fields. It holds the
// effects of requests, never the requests.
const (
	itemTime    = iota + 1 // time
	itemPut                // key, value
	itemDelete             // key
	itemTotals             // added keys, added bytes, next expiry
	itemReceipt            // session, seq, floor, deadline, reply
	itemSwept              // next expiry
)

func appendTime(entry []byte, now cluster.Millis) []byte {
	return codec.AppendUints(entry, itemTime, uint64(now))
}

func appendRows(entry []byte, changes *rows.Layer) []byte {
	changes.All(func(c rows.Change) bool {
		if c.Value == nil {
			entry = codec.AppendBytes(append(entry, itemDelete), c.Key)
		} else {
			entry = codec.AppendBytes(codec.AppendBytes(append(entry, itemPut), c.Key), c.Value)
		}
		return true
	})
	return entry
}

func appendTotals(entry []byte, e *eval.Effects) []byte {
	if e.AddedKeys != 0 || e.AddedBytes != 0 || e.NextExpiry != 0 {
		entry = binary.AppendVarint(binary.AppendVarint(append(entry, itemTotals), e.AddedKeys), e.AddedBytes)
		entry = codec.AppendUints(entry, uint64(e.NextExpiry))
	}
	return entry
}

func appendReceipt(entry []byte, r *receipt) []byte {
	return codec.AppendBytes(codec.AppendUints(entry, itemReceipt, uint64(r.session), r.seq, r.floor, uint64(r.deadline)), r.reply)
}

func appendSwept(entry []byte, nextExpiry cluster.Millis) []byte {
	return codec.AppendUints(entry, itemSwept, uint64(nextExpiry))
}

func (l *ledger) add(e *eval.Effects) {
	l.Keys += e.AddedKeys
	l.Bytes += e.AddedBytes
	l.NextExpiry = cluster.Earliest(l.NextExpiry, e.NextExpiry)
}

// items says what to do with each kind of item. Any may be nil.
type items struct {
	time    func(cluster.Millis)
	row     func(rows.Change)
	totals  func(eval.Effects)
	receipt func(receipt)
	swept   func(nextExpiry cluster.Millis)
}

// readItems visits a normal entry's items, which keep parts of it.
func readItems(entry []byte, visit items) error {
	r := codec.NewReader(entry)
	for r.More() {
		switch r.Uint() {
		case itemTime:
			give(visit.time, cluster.Millis(r.Uint()))
		case itemPut:
			give(visit.row, rows.Change{Key: r.Bytes(), Value: r.Bytes()})
		case itemDelete:
			give(visit.row, rows.Change{Key: r.Bytes()})
		case itemTotals:
			give(visit.totals, eval.Effects{AddedKeys: r.Int(), AddedBytes: r.Int(), NextExpiry: cluster.Millis(r.Uint())})
		case itemReceipt:
			give(visit.receipt, receipt{cluster.NodeID(r.Uint()), r.Uint(), r.Uint(), cluster.Millis(r.Uint()), r.Bytes()})
		case itemSwept:
			give(visit.swept, cluster.Millis(r.Uint()))
		default:
			r.Fail()
		}
	}
	return r.Err()
}

func give[T any](to func(T), item T) {
	if to != nil {
		to(item)
	}
}

// applyItems applies a normal entry, and reports whether it held a client's write.
// The rows keep parts of the entry.
func applyItems(e *raftpb.Entry, l *ledger, setRow func(rows.Change)) (write bool, err error) {
	err = readItems(e.Data, items{
		time: l.advance, row: setRow,
		totals: func(e eval.Effects) { l.add(&e) },
		swept:  func(next cluster.Millis) { l.NextExpiry = next },
		receipt: func(r receipt) {
			// A quiet shard keeps its last reply for long, so that must not pin the frame it came in.
			r.reply, write = bytes.Clone(r.reply), true
			l.record(r, e.GetIndex())
		},
	})
	return write, err
}

// A configuration entry holds the whole next configuration. The steps that Raft
// takes are derived from it when it is applied.
func configChange(next *cluster.Config) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Context: codec.Marshal(next)}
}

func isConfig(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal }

func decodeConfig(e *raftpb.Entry) (next cluster.Config, err error) {
	var change raftpb.ConfChangeV2
	if err := proto.Unmarshal(e.Data, &change); err != nil {
		return next, err
	}
	err = codec.Unmarshal(change.Context, &next)
	return next, err
}

// raftSteps returns the changes that take Raft from one configuration to the next.
func raftSteps(from, to *cluster.Config) []*raftpb.ConfChangeV2 {
	if from.Joint() {
		return []*raftpb.ConfChangeV2{{}}
	}
	var singles []*raftpb.ConfChangeSingle
	add := func(kind raftpb.ConfChangeType, id cluster.ReplicaID) {
		singles = append(singles, &raftpb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(id))})
	}
	for _, m := range from.Members {
		if to.Member(m.ID) == nil {
			add(raftpb.ConfChangeRemoveNode, m.ID)
		}
	}
	for _, m := range to.Members {
		if m.Role == cluster.Incoming {
			add(raftpb.ConfChangeAddNode, m.ID)
		} else if m.Role == cluster.Outgoing || from.Member(m.ID) == nil {
			add(raftpb.ConfChangeAddLearnerNode, m.ID)
		}
	}
	if to.Joint() {
		return []*raftpb.ConfChangeV2{{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: singles}}
	}
	var steps []*raftpb.ConfChangeV2
	for i := range singles {
		steps = append(steps, &raftpb.ConfChangeV2{Changes: singles[i : i+1]})
	}
	return steps
}

func confState(c *cluster.Config) *raftpb.ConfState {
	cs := &raftpb.ConfState{AutoLeave: new(false)}
	for _, m := range c.Members {
		id := uint64(m.ID)
		switch {
		case m.Role&cluster.Incoming != 0:
			cs.Voters = append(cs.Voters, id)
		case m.Role == cluster.Outgoing:
			cs.LearnersNext = append(cs.LearnersNext, id)
		default:
			cs.Learners = append(cs.Learners, id)
		}
		if m.Role&cluster.Outgoing != 0 && c.Joint() {
			cs.VotersOutgoing = append(cs.VotersOutgoing, id)
		}
	}
	return cs
}
