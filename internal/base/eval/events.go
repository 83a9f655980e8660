package eval

import "github.com/spotkv/spotkv/internal/base/cluster"

// Notifying is a shard's setting for the events that its writes give rise to.
type Notifying struct {
	// Kinds is for Call.Notify. Zero wants none.
	Kinds uint16
	// Body is the write that takes a Parcel of them, in the shard of the hash To.
	To   uint64
	Body []byte
}

// EventsDropped stands in the place of events that found no room. It has the form of an event for no channel.
const EventsDropped = "\x00\x00\x00\x00"

// EntryEvents are the Effects.Events of one entry. A shard's entries have rising pairs of term and index, also across a recovery.
type EntryEvents struct {
	Term, Index uint64
	Events      []byte
}

// Parcel is events of a shard, in order. Any of them may have come in an earlier one.
type Parcel struct {
	From    cluster.ShardID
	Entries []EntryEvents
}

// Size returns the bytes of its events.
func (p *Parcel) Size() (bytes int) {
	for _, e := range p.Entries {
		bytes += len(e.Events)
	}
	return bytes
}
