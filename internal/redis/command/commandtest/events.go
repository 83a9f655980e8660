package commandtest

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// outbox is a shard's keyspace events. Parcel is set while it takes another's.
type outbox struct {
	eval.Notifying
	unsent []eval.EntryEvents
	parcel *eval.Parcel
}

func (o *outbox) note(call *eval.Call) {
	if call.Notifying != nil {
		o.Notifying = *call.Notifying
	}
	if len(call.Events) > 0 {
		o.unsent = append(o.unsent, eval.EntryEvents{Index: call.Stamp, Events: call.Events})
	}
}

// forward takes a shard's events to their exchange.
func (c *Cluster) forward(id cluster.ShardID) {
	from := &c.shards[id].outbox
	c.locks[id].Lock()
	parcel, setting := eval.Parcel{From: id, Entries: slices.Clone(from.unsent)}, from.Notifying
	if c.locks[id].Unlock(); len(parcel.Entries) == 0 {
		return
	}
	exchange := c.owners.Load().ShardOf(setting.To)
	c.locks[exchange].Lock()
	to := c.shards[exchange]
	to.outbox.parcel = &parcel
	to.Evaluate(cluster.Millis(time.Now().UnixMilli())-to.Lead, true, setting.Body)
	locked := to.Last.Unfinished
	to.outbox.parcel = nil
	if c.locks[exchange].Unlock(); locked {
		time.AfterFunc(time.Millisecond, func() { c.forward(id) })
		return
	}
	c.locks[id].Lock()
	defer c.locks[id].Unlock()
	from.unsent = slices.DeleteFunc(from.unsent, func(e eval.EntryEvents) bool { return e.Index <= parcel.Entries[len(parcel.Entries)-1].Index })
}
