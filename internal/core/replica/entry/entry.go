// Package entry is the format of a shard's log entries. There are three kinds: changes,
// admissions and configurations. Entries are stored, so a tag keeps its meaning for good, and a
// leader may write a new one only once the whole cluster can read it (cluster.Formats).
package entry

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/dedup"
)

// An entry of changes is a run of items, each a tag and its fields. It holds the
// effects of requests, never the requests.
const (
	itemTime   = iota + 1 // time
	itemPut               // key, value
	itemDelete            // key
	itemTotals            // added keys, added bytes, next expiry
	itemRecord            // session, seq, floor, deadline, reply
	itemSwept             // next expiry
	itemStep              // a wire.Step
	itemTold              // a reading of the leader's eval.Clock
	itemPlace             // a row, or nothing

	// admissionTag starts an admission entry. Pairs of a replica id and a nonce follow.
	admissionTag = 0x7f
)

// Overhead is about what an entry takes in memory beyond its data, in bytes.
const Overhead = 160

// RowOverhead is about what a row takes in an entry beyond its key and value, in bytes.
const RowOverhead = 5

// Memory returns about how many bytes entries take.
func Memory(entries []*raftpb.Entry) int {
	size := 0
	for _, e := range entries {
		size += Overhead + len(e.Data)
	}
	return size
}

// AppendTime moves the shard's time on, for the items that follow.
func AppendTime(data []byte, now cluster.Millis) []byte {
	return codec.AppendUints(data, itemTime, uint64(now))
}

// AppendTold adds the latest time that requests may have been told.
func AppendTold(data []byte, told eval.Micros) []byte {
	return codec.AppendUints(data, itemTold, uint64(told))
}

// AppendRows adds changed rows.
func AppendRows(data []byte, changes *rows.Layer) []byte {
	return new(Staging).AppendRows(data, changes)
}

// AppendTotals adds what a request did to the shard's counts and its next expiry.
func AppendTotals(data []byte, e *eval.Effects) []byte {
	if e.AddedKeys != 0 || e.AddedBytes != 0 || e.NextExpiry != 0 {
		data = binary.AppendVarint(binary.AppendVarint(append(data, itemTotals), e.AddedKeys), e.AddedBytes)
		data = codec.AppendUints(data, uint64(e.NextExpiry))
	}
	return data
}

// AppendRecord adds a write's reply.
func AppendRecord(data []byte, r *dedup.Record) []byte {
	return codec.AppendBytes(codec.AppendUints(data, itemRecord, uint64(r.Session), r.Seq, r.Floor, uint64(r.Deadline)), r.Reply)
}

// AppendSwept ends a sweep, which has found the shard's true next expiry.
func AppendSwept(data []byte, nextExpiry cluster.Millis) []byte {
	return codec.AppendUints(data, itemSwept, uint64(nextExpiry))
}

// AppendPlace adds the row from which the next leader's sweep is to go on, or an empty one for any.
func AppendPlace(data, row []byte) []byte { return codec.AppendBytes(append(data, itemPlace), row) }

// AppendStep adds a step of a transaction. The rows that it commits are items of their own.
func AppendStep(data []byte, s *wire.Step) []byte { return s.Append(append(data, itemStep)) }

// Visitor says what to do with each kind of item. Any may be nil.
type Visitor struct {
	Time   func(cluster.Millis)
	Trails func(cluster.Millis)
	Told   func(eval.Micros)
	Row    func(rows.Change)
	Staged func(StagedRow)
	Totals func(eval.Effects)
	Record func(dedup.Record)
	Swept  func(nextExpiry cluster.Millis)
	Place  func(row []byte)
	Outbox func(OutboxChange)
	Door   func(eval.Door)
	Step   func(*wire.Step)
	// These are for the feed of changes.
	Feed     func(id uint64)
	FeedRow  func(FeedRow)
	FeedTrim func(FeedTrim)
}

// ReadChanges visits the items of an entry of changes, which keep parts of its data.
func ReadChanges(data []byte, visit Visitor) error {
	r := codec.NewReader(data)
	for r.More() {
		switch r.Uint() {
		case itemTime:
			give(visit.Time, cluster.Millis(r.Uint()))
		case itemTrails:
			give(visit.Trails, cluster.Millis(r.Uint()))
		case itemTold:
			give(visit.Told, eval.Micros(r.Uint()))
		case itemPut:
			give(visit.Row, rows.Change{Key: r.Bytes(), Value: r.Bytes()})
		case itemStaged:
			give(visit.Staged, StagedRow{r.Bytes(), r.Uint(), r.Uint(), r.Uint()})
		case itemDelete:
			give(visit.Row, rows.Change{Key: r.Bytes()})
		case itemTotals:
			give(visit.Totals, eval.Effects{AddedKeys: r.Int(), AddedBytes: r.Int(), NextExpiry: cluster.Millis(r.Uint())})
		case itemRecord:
			give(visit.Record, dedup.Record{
				Session: cluster.NodeID(r.Uint()), Seq: r.Uint(), Floor: r.Uint(), Deadline: cluster.Millis(r.Uint()), Reply: r.Bytes(),
			})
		case itemSwept:
			give(visit.Swept, cluster.Millis(r.Uint()))
		case itemOutbox:
			give(visit.Outbox, readOutbox(&r))
		case itemDoor:
			give(visit.Door, eval.Door(r.Uint()))
		case itemPlace:
			give(visit.Place, r.Bytes())
		case itemStep:
			give(visit.Step, wire.ReadStep(&r))
		case itemFeed:
			give(visit.Feed, r.Uint())
		case itemFeedRow:
			give(visit.FeedRow, readFeedRow(&r))
		case itemFeedTrim:
			give(visit.FeedTrim, FeedTrim{r.Uint(), int64(r.Uint())})
		default:
			r.Fail()
		}
	}
	return r.Err()
}

// HasStepOfTransaction reports whether an entry of changes has one.
func HasStepOfTransaction(e *raftpb.Entry) (found bool) {
	_ = ReadChanges(e.Data, Visitor{Step: func(s *wire.Step) { found = found || s.Kind.OfTransaction() }})
	return found
}

func give[T any](to func(T), item T) {
	if to != nil {
		to(item)
	}
}

// IsAdmission reports whether an entry admits replicas.
func IsAdmission(e *raftpb.Entry) bool {
	return !IsConfig(e) && len(e.Data) > 0 && e.Data[0] == admissionTag
}

// AppendAdmission adds a member and its nonce to an admission entry, which it begins if data is empty.
func AppendAdmission(data []byte, id cluster.ReplicaID, nonce uint64) []byte {
	if len(data) == 0 {
		data = append(data, admissionTag)
	}
	return codec.AppendUints(data, uint64(id), nonce)
}

// ReadAdmissions visits the members that an admission entry names.
func ReadAdmissions(data []byte, visit func(id cluster.ReplicaID, nonce uint64)) {
	for r := codec.NewReader(data[1:]); r.More(); {
		visit(cluster.ReplicaID(r.Uint()), r.Uint())
	}
}

// IsConfig reports whether an entry holds a configuration.
func IsConfig(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal }
