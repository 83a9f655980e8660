package topiclog

import (
	"encoding/binary"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A gateway is taken for dead once it has let countedLife pass without a renewal that its shard could have taken.
// If an outage began before that, nobody can tell until the outage is over.

const errUncounted resp.Error = "NOTAPPLIED subscribers cannot be counted until their shard has taken writes for a few seconds"

// overdueAt is when a bell with some expiry has gone unrenewed for countedLife.
func overdueAt(expiry cluster.Millis) cluster.Millis {
	return expiry.Add(countedLife - command.BellLife)
}

// excused reports whether a bell with some expiry has become overdue during an outage.
func excused(x *command.Request, expiry cluster.Millis) bool {
	return x.OutageSince != 0 && x.OutageSince < overdueAt(expiry) && overdueAt(expiry) <= x.Now
}

// noteDeath has a write store that verdict, which a new replica could not reach.
func (b *bell) noteDeath(x *command.Request) {
	if x.Writable && b.Exists() && !b.dead && overdueAt(b.Expiry) <= x.Now && !excused(x, b.Expiry) {
		b.dead, b.changed = true, true
	}
}

// moveAlarm is for a bell that is about to get another expiry. Its alarm has the sweep note a death that no other write meets.
func (b *bell) moveAlarm(x *command.Request, expiry cluster.Millis) {
	row := b.AppendKey(nil)
	if b.Exists() {
		command.CancelAlarm(x, overdueAt(b.Expiry), row)
	}
	if expiry > x.Now {
		command.SetAlarm(x, overdueAt(expiry), keyspace.OwnerID{}, row)
	}
}

// JudgeBell implements command.Broker. A bell that an outage excuses is judged again later.
func (logs) JudgeBell(x *command.Request, h keyspace.Head) {
	e := exchange{x: x, hash: h.Hash}
	b := e.bellOf(Listener(binary.BigEndian.Uint64(h.Name[2:])))
	if e.saveBells(); e.err == nil && b.Exists() && !b.dead && excused(x, b.Expiry) {
		command.SetAlarm(x, x.Now.Add(time.Second), keyspace.OwnerID{}, h.AppendKey(nil))
	}
}

// count sums an audience's subscribers, but for those of gateways that have died. It reports whether any bell is overdue, and whether one of those has counted.
func (e *exchange) count(a audience) (subscribers int64, overdue, doubtful bool) {
	for l, n := range a.all {
		switch b := e.bellOf(l); {
		case !b.Exists() || b.dead:
		case overdueAt(b.Expiry) > e.x.Now:
			subscribers += int64(n)
		case excused(e.x, b.Expiry):
			subscribers, overdue, doubtful = subscribers+int64(n), true, true
		default:
			overdue = true
		}
	}
	return subscribers, overdue, doubtful
}

// countSurely is count for PUBSUB, which can fail at no cost to a message.
func (e *exchange) countSurely(a audience) int64 {
	subscribers, overdue, doubtful := e.count(a)
	if overdue && e.x.Lane < eval.Large { // which only the leader has, and that knows most of an outage
		e.err = e.x.NeedLane(eval.Large)
	} else if doubtful {
		e.err = errUncounted
	}
	return subscribers
}

// RowForImage implements command.Broker. An image knows of no outage, so for an excused bell it gets a row that still counts for a while.
func (logs) RowForImage(x *command.Request, h keyspace.Head) []byte {
	if !excused(x, h.Expiry) || bellIn(h).dead {
		return nil
	}
	return codec.AppendBytes(codec.AppendUints(nil, uint64(h.Kind), h.Stamp, uint64(x.Now.Add(command.BellLife-countedLife+command.ListenEvery))), h.Payload)
}
