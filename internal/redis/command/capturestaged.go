package command

import (
	"maps"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A transaction across shards runs its commands long before its commit, which only copies rows. Those rows give the whole value
// of a key that one request has written, so the commit makes that record. The rows show neither a collection's edits, nor the
// earlier values of a key that several requests of a batch have written. Such records wait among the staged changes,
// as a row that is never stored.

// errRunApart has a gateway send a batch's requests apart. No request gets it by itself, so no client sees it.
var errRunApart = keyspace.PastLimit("a batch changes a renamed collection twice")

// stagedRecords is what the requests of a share have for the feed so far.
type stagedRecords struct {
	// byShard has the records that are to be staged, by each shard's first hash.
	byShard map[uint64][]byte
	// earlier has the keys that earlier requests have changed, by their rows.
	earlier map[string]earlierValue
	// size is about the bytes of all the records, with those that the commit will make.
	size int
}

// earlierValue is the record of a key that is left to the commit, unless a later request changes that key too.
type earlierValue struct {
	// Captured is empty if all the key's records are staged.
	eval.Captured
	// unread means that there is such a record, which would have to be read from the shard's rows.
	unread bool
}

// captureShared is capture for a request of a share. Last means that no other request follows.
func (x *Request) captureShared(last bool) {
	if len(x.Touches) == 0 || x.Refused != nil || x.Unfinished {
		return
	}
	heads, s := x.changedHeads(), &x.sharing.records
	defer x.forgetHeads(heads)
	if m := x.image(); m != nil && len(m.misses) > 0 { // the run is thrown away
		return
	}
	if s.byShard == nil {
		s.byShard, s.earlier = map[uint64][]byte{}, map[string]earlierValue{}
	}
	for i := range heads {
		x.stageValue(heads[i].Hash, s.earlier[string(heads[i].row.Key)])
	}
	x.eachEditRecord(heads, change.MaxRecordsBytes-s.size, func(r *change.Record) {
		record := change.AppendRecord(nil, r)
		s.size += len(record)
		x.stageRecord(r.Hash, record)
	})
	for i := 0; i < len(heads) && x.Refused == nil && !x.Unfinished; i++ {
		x.captureSharedHead(&heads[i], last)
	}
}

// captureSharedHead stages the record of a head's whole value, or leaves that to the commit.
func (x *Request) captureSharedHead(h *changedHead, last bool) {
	s := &x.sharing.records
	if !h.recorded {
		s.size += h.wholeBytes()
	}
	if s.size > change.MaxRecordsBytes {
		x.exceedFeed()
		return
	}
	_, again := s.earlier[string(h.row.Key)]
	if h.Class != keyspace.KeyRows || (last && !again) {
		return
	}
	var value earlierValue
	if !h.recorded {
		x.Enter(h.Hash)
		value.unread = x.hasStoredRows(h) || x.captureWhole(&value.Captured, h) != ""
		x.chargeRecords(len(h.row.Key) + len(value.Records))
	}
	if again {
		x.stageValue(h.Hash, value)
		value = earlierValue{}
	}
	s.earlier[string(h.row.Key)] = value
}

func (x *Request) stageValue(hash uint64, v earlierValue) {
	if v.unread {
		x.Refused = errRunApart
	} else if len(v.Records) > 0 {
		x.stageRecord(hash, v.Whole())
	}
}

func (x *Request) stageRecord(hash uint64, record []byte) {
	byShard, first := x.sharing.records.byShard, x.FirstHashOf(hash)
	x.chargeRecords(len(record))
	byShard[first] = append(byShard[first], record...)
}

// stageRecords ends the last request of a share, and adds the rows of records to its changes.
func (x *Request) stageRecords() error {
	x.captureShared(true)
	byShard := x.sharing.records.byShard
	for _, first := range slices.Sorted(maps.Keys(byShard)) {
		x.Tx.Put(keyspace.AppendRowKey(nil, first, keyspace.StagedRows, []byte{keyspace.OfEdits}), byShard[first])
		x.AddBytes(0)
	}
	return x.Exceeded()
}

func isStagedEdits(c rows.Change) bool {
	return len(c.Key) == keyspace.NameOffset+1 && c.Key[keyspace.NameOffset-1] == byte(keyspace.StagedRows) && c.Key[keyspace.NameOffset] == keyspace.OfEdits
}

// touchCommitted takes in the rows that a commit has copied, from some change on, and the records that were staged with them.
func (x *Request) touchCommitted(start int, staged []byte) {
	x.capturing.committed = staged
	for i, c := range x.Tx.Changes()[start:] {
		if h := keyspace.ParseHead(c.Key); h.IsBackedUp() {
			// No deletion is staged for a row that was absent.
			x.Touches = append(x.Touches, keyspace.Touch{Change: start + i, Was: keyspace.Record{Kind: keyspace.StringKind}})
		}
	}
}

// committedRecords returns the records that a transaction has staged, and marks the heads that need no other.
// If the records are malformed it returns none, so that every key is recorded whole.
func committedRecords(heads []changedHead, staged []byte) []byte {
	type key struct {
		db   uint8
		name string
	}
	recorded := map[key]bool{}
	err := (&change.Change{Records: staged}).EachRecord(func(r *change.Record) error {
		recorded[key{r.DB, string(r.Key)}] = r.Kind != change.Renamed // after which the value has moved on again
		return nil
	})
	if err != nil {
		return nil
	}
	for i := range heads {
		heads[i].recorded = heads[i].Class == keyspace.KeyRows && recorded[key{uint8(heads[i].DB), string(heads[i].Name)}]
	}
	return staged
}
