package command

import (
	"maps"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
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
			if s.head != nil && t.From != nil {
				s.head.moved = true
			}
		}
	}
	maps.DeleteFunc(found, func(_ ownerName, s *survivor) bool { return s.head == nil || s.Untold })
	return found
}

func (x *Request) ownerAfter(t *keyspace.Touch) ownerName {
	return ownerName{keyspace.RowHash(x.Tx.Changes()[t.Change].Key), t.Owner}
}

// mostMovedBytes bounds the renamed collections that one request ships whole, so that the new keys' records need no other key's.
// A larger collection gets a Renamed record in place of its value.
const mostMovedBytes = change.MaxRecordsBytes - 2<<20

// eachEditRecord gives the patches of strings, the survivors' moves in order, and then their edits. It marks their heads as recorded.
// All the request's records have room for some bytes. It stops if these alone have too many.
func (x *Request) eachEditRecord(heads []changedHead, room int, add func(*change.Record)) {
	fits := func(r *change.Record) bool {
		room -= recordOverhead + len(r.Key) + len(r.Body)
		if room < 0 {
			x.exceedFeed()
		}
		return room >= 0
	}
	for i := range heads {
		if r, patched := x.patchRecord(&heads[i]); patched && fits(&r) {
			heads[i].recorded = true
			add(&r)
		}
	}
	all := x.survivors(heads)
	if len(all) == 0 {
		return
	}
	x.shipMovedWhole(heads, all, room)
	for i := range x.Touches {
		t := &x.Touches[i]
		if t.From == nil || all[x.ownerAfter(t)] == nil {
			continue
		}
		r := x.renameRecord(t)
		if !fits(&r) {
			return
		}
		add(&r)
	}
	for i := range heads {
		h := &heads[i]
		shape, _ := h.DecodeShape()
		s := all[ownerName{h.Hash, shape.ID}]
		h.recorded = h.recorded || s != nil
		// A Renamed record may have an expiry that a later command has changed.
		// A transaction's commit takes any large key without a record for one that nobody has told of.
		if s == nil || (len(s.Commands) == 0 && s.expiry == h.Expiry && !h.moved && x.sharing == nil) {
			continue
		}
		x.Enter(h.Hash)
		r := h.record(change.Edited, x.Lead)
		r.Body = joinEdits(s.Commands, h.Name, room)
		if !fits(&r) {
			return
		}
		add(&r)
	}
}

// shipMovedWhole takes the renamed collections out of some survivors, as far as their values fit in some room.
func (x *Request) shipMovedWhole(heads []changedHead, all map[ownerName]*survivor, room int) {
	room -= change.MaxRecordsBytes - mostMovedBytes
	for i := range heads {
		h := &heads[i]
		shape, _ := h.DecodeShape()
		owner := ownerName{h.Hash, shape.ID}
		if h.moved && h.wholeBytes() <= room {
			room -= h.wholeBytes()
			delete(all, owner)
		}
	}
}

// renameRecord returns that of a touch which has brought a value from another key.
func (x *Request) renameRecord(t *keyspace.Touch) change.Record {
	row := x.Tx.Changes()[t.Change]
	from, to := keyspace.ParseHead(t.From), changedHead{Head: keyspace.ParseHead(row.Key)}
	to.Record, _ = keyspace.DecodeRecord(row.Value)
	x.Enter(to.Hash)
	r := to.record(change.Renamed, x.Lead)
	r.Body = append([]byte{byte(from.DB)}, from.Name...)
	return r
}
