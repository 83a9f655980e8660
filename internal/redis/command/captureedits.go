package command

import (
	"maps"
	"slices"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// This file makes the records of collections that had rows of their own before a request, and still have them.
// Those are known by their owners, since the request may have renamed them.

// survivor is such a collection.
type survivor struct {
	// head is the one that has it now, and expiry what it had before.
	head   *changedHead
	expiry cluster.Millis
	keyspace.Edits
}

// survivors finds those among some heads, with all their edits. It leaves out any whose edits were not all told.
func (x *Request) survivors(heads []changedHead) map[ownerName]*survivor {
	var found map[ownerName]*survivor
	for i := range heads {
		if h := &heads[i]; h.first.WasOwner != (keyspace.OwnerID{}) {
			if found == nil {
				found = map[ownerName]*survivor{}
			}
			found[ownerName{h.Hash, h.first.WasOwner}] = &survivor{expiry: h.first.Was.Expiry}
		}
	}
	if found == nil {
		return nil
	}
	for i := range heads {
		shape, _ := heads[i].DecodeShape()
		if s := found[ownerName{heads[i].Hash, shape.ID}]; s != nil && shape.AllRows() > 0 {
			s.head = &heads[i]
		}
	}
	for i := range x.Touches {
		t := &x.Touches[i]
		if s := found[x.ownerAfter(t)]; s != nil {
			s.Commands = append(s.Commands, t.Commands...)
			s.Untold = s.Untold || t.Untold
		}
	}
	maps.DeleteFunc(found, func(_ ownerName, s *survivor) bool { return s.head == nil || s.Untold })
	return found
}

func (x *Request) ownerAfter(t *keyspace.Touch) ownerName {
	return ownerName{keyspace.RowHash(x.Tx.Changes()[t.Change].Key), t.Owner}
}

// eachEditRecord gives the survivors' moves in order, and then their edits. It marks their heads.
func (x *Request) eachEditRecord(heads []changedHead, add func(*change.Record)) {
	all := x.survivors(heads)
	if len(all) == 0 {
		return
	}
	for i := range x.Touches {
		t := &x.Touches[i]
		if t.From == nil || all[x.ownerAfter(t)] == nil {
			continue
		}
		row := x.Tx.Changes()[t.Change]
		from, to := keyspace.ParseHead(t.From), changedHead{Head: keyspace.ParseHead(row.Key)}
		to.Record, _ = keyspace.DecodeRecord(row.Value)
		x.Enter(to.Hash)
		r := to.record(change.Renamed, x.Lead)
		r.Body = append([]byte{byte(from.DB)}, from.Name...)
		add(&r)
	}
	for i := range heads {
		h := &heads[i]
		shape, _ := h.DecodeShape()
		s := all[ownerName{h.Hash, shape.ID}]
		h.edited = s != nil
		// A transaction's commit takes any large key without a record for one that nobody has told of.
		if s != nil && (len(s.Commands) > 0 || s.expiry != h.Expiry || x.sharing != nil) {
			x.Enter(h.Hash)
			r := h.record(change.Edited, x.Lead)
			r.Body = withKey(s.Commands, h.Name)
			add(&r)
		}
	}
}

// withKey puts a key into each of some edits.
func withKey(edits, key []byte) (commands []byte) {
	for r := codec.NewReader(edits); r.More(); {
		args, at := make(Args, r.Count(1)), 1
		for i := range args {
			args[i] = r.Bytes()
		}
		if Is(args[0], "xgroup") {
			at = 2
		}
		commands = Append(commands, slices.Insert(args, at, key)...)
	}
	return commands
}

// editRecords returns the records of the request's survivors, or those that its transaction has staged.
func (x *Request) editRecords(heads []changedHead) (records []byte) {
	if len(x.capturing.committed) == 0 {
		x.eachEditRecord(heads, func(r *change.Record) { records = change.AppendRecord(records, r) })
		return records
	}
	type key struct {
		db   uint8
		name string
	}
	edited := map[key]bool{}
	staged := change.Change{Records: x.capturing.committed}
	if staged.EachRecord(func(r *change.Record) error {
		edited[key{r.DB, string(r.Key)}] = r.Kind == change.Edited
		return nil
	}) != nil {
		return nil
	}
	for i := range heads {
		heads[i].edited = heads[i].Class == keyspace.KeyRows && edited[key{uint8(heads[i].DB), string(heads[i].Name)}]
	}
	return slices.Clone(staged.Records)
}

// A transaction across shards runs its commands long before its commit, which only copies rows. So its survivors' records
// wait among its staged changes, as a row that is never stored. The commit makes all other records from the rows.

// stageEdits ends such a run, whose changes may take so many bytes. Records that do not fit are left out, and never fail it.
func (x *Request) stageEdits(limit int) {
	if len(x.Touches) == 0 {
		return
	}
	heads := x.changedHeads()
	defer clear(heads)
	byShard := map[uint64][]byte{}
	x.eachEditRecord(heads, func(r *change.Record) {
		first := x.FirstHashOf(r.Hash)
		byShard[first] = change.AppendRecord(byShard[first], r)
	})
	x.ForgetTouches(0)
	const rowSpare, spare = 64, 64 << 10
	for _, first := range slices.Sorted(maps.Keys(byShard)) {
		if x.Tx.Size()+len(byShard[first])+rowSpare*len(x.Tx.Changes())+spare < limit {
			x.Tx.Put(keyspace.AppendRowKey(nil, first, keyspace.StagedRows, []byte{keyspace.OfEdits}), byShard[first])
			x.AddBytes(0)
		}
	}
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
