package topiclog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// This file is an exchange's side of keyspace events. Their writes are confirmed, so no limit may refuse them.
// But each is matched against every pattern, so a parcel is taken in as many steps as it needs.

const (
	// parcelMemory is how long an exchange remembers which of a shard's events it has had.
	parcelMemory = time.Hour
	// A step ends after parcelWork, or parcelStepBytes of events.
	parcelWork, parcelStepBytes = keyspace.MaxWork / 4, 256 << 10
)

// entryID names an entry of the shard that sends events.
type entryID struct{ term, index uint64 }

// intake is how far one shard's events have been published.
type intake struct {
	// whole is the last entry that is done with. Of the one that is begun, so many bytes are taken.
	whole, begun entryID
	taken        uint64
}

func decodeIntake(b []byte) (in intake) {
	r := codec.NewReader(b)
	if in.whole = (entryID{r.Uint(), r.Uint()}); r.More() {
		in.begun, in.taken = entryID{r.Uint(), r.Uint()}, r.Uint()
	}
	return in
}

func (in *intake) encode() []byte {
	b := codec.AppendUints(nil, in.whole.term, in.whole.index)
	if in.taken > 0 {
		b = codec.AppendUints(b, in.begun.term, in.begun.index, in.taken)
	}
	return b
}

// publishEvents is "_events exchange", which takes a step of the call's Parcel.
func publishEvents(x *command.Request, args command.Args) error {
	if x.Parcel == nil {
		return command.ErrMalformed
	}
	x.Admitted = true
	e := openExchange(x, cluster.Hash(args[1]))
	had := e.load(binary.BigEndian.AppendUint32([]byte{ofSource}, uint32(x.Parcel.From))...)
	in := decodeIntake(had.Payload)
	x.Partial = !in.step(e, x.Parcel.Entries)
	if err := cmp.Or(x.Exceeded(), e.commit()); err != nil {
		return err
	}
	had.Kind, had.Payload = keyspace.StringKind, in.encode()
	x.SaveUntil(&had, x.Now.Add(parcelMemory))
	return x.OK()
}

// step publishes the next of some entries' events, and reports whether none is left.
func (in *intake) step(e *exchange, entries []eval.EntryEvents) (done bool) {
	x, stop, room := e.x, e.x.Work+parcelWork, parcelStepBytes
	for _, entry := range entries {
		id := entryID{entry.Term, entry.Index}
		if cmp.Or(cmp.Compare(id.term, in.whole.term), cmp.Compare(id.index, in.whole.index)) <= 0 {
			continue
		} else if id != in.begun {
			in.begun, in.taken = id, 0
		}
		r := codec.NewReader(entry.Events)
		for r.Take(in.taken); r.More(); {
			if x.Exceeded() != nil || x.Work >= stop || room <= 0 {
				return false
			}
			left := r.Len()
			e.publishEvent(&r)
			in.taken, room = in.taken+uint64(left-r.Len()), room-(left-r.Len())
		}
		*in = intake{whole: id}
	}
	return true
}

// publishEvent reads one that events.emit has written, or eval.EventsDropped.
func (e *exchange) publishEvent(r *codec.Reader) {
	kinds, db, name, key := command.EventKinds(r.Uint())*command.ByKey, r.Uint(), r.Bytes(), r.Bytes()
	if kinds == 0 {
		if drops := e.load(ofDrops); e.err == nil {
			drops.Kind = keyspace.StringKind
			e.x.SaveUntil(&drops, e.x.Now.Add(parcelMemory))
		}
	}
	e.x.Work += 1 + len(e.patterns.Payload)*len(key)/keyspace.WorkBytes // a match counts nothing for a short pattern
	if kinds&command.ByKey != 0 {
		e.publish(Message{Channel: fmt.Appendf(nil, "__keyspace@%d__:%s", db, key), Payload: name}, false)
	}
	if kinds&command.ByEvent != 0 {
		e.publish(Message{Channel: fmt.Appendf(nil, "__keyevent@%d__:%s", db, name), Payload: key}, false)
	}
}

// UnsentBody returns a read of how far a shard has sent its events.
func UnsentBody() []byte { return command.Body(command.Words("_unsent")) }

// ReadUnsent reads its reply: the first entry whose events are not at their exchange, or zero, and the shard's last entry.
func ReadUnsent(reply []byte) (unsent, last uint64, err error) {
	v, err := command.Reply(reply)
	r := codec.NewReader(v.Text)
	return r.Uint(), r.Uint(), cmp.Or(err, r.Err())
}

// tellUnsent is "_unsent".
func tellUnsent(x *command.Request, _ command.Args) error {
	if x.Unsent != 0 && x.Lane < eval.Large { // which only the leader has, and that gets the receipts
		return x.NeedLane(eval.Large)
	}
	return x.Bulk(codec.AppendUints(nil, x.Unsent, x.Index))
}
