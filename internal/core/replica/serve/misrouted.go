package serve

import "github.com/spotkv/spotkv/internal/base/wire"

// refuseMisrouted answers a request for a key that the shard does not own. Nothing of it is logged, so it may
// be sent to the owner. By naming itself the leader says that it is not the shard that has moved.
func (l *Leader) refuseMisrouted(q *request) {
	l.front.reply(q, wire.Reply{Status: wire.Moved, Term: l.term, Leader: l.front.Roster.Self().ID})
}
