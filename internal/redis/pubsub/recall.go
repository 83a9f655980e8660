package pubsub

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// An exchange cannot keep a message for a subscriber that it has yet to hear of. But some publishers first store each message in a key
// of the channel's name. That key is read once the subscription has taken effect, and then the exchange. If no message has come
// by then, the key's is the last that was missed, and the subscriber gets it.

// recalls are a feed's. It makes one at a time, which bounds their memory.
type recalls struct {
	due  []*member
	busy bool
	// found, unless it is nil, is for a member, once a call of the feed is done.
	found *message
	to    *member
	after reading
}

func (m *member) needsNoRecall() bool { return m.stage != active || m.recall == nil }

// stepRecalls must be followed by Hub.passOn.
func (f *feed) stepRecalls() {
	r := &f.recalls
	if r.found != nil && r.after.done() {
		if !r.to.needsNoRecall() {
			f.sort(nil, []Letter{r.to.subscriber.post(r.to, r.found)})
			f.hub.shed()
		}
		*r = recalls{due: r.due}
	}
	for !r.busy && len(r.due) > 0 {
		if m := shift(&r.due); !m.needsNoRecall() {
			f.recall(m)
		}
	}
}

func (f *feed) recall(m *member) {
	r, answered := &f.recalls, false
	r.busy = true
	f.callAt(cluster.Hash([]byte(m.Name)), router.Call{Body: m.recall}, func(reply []byte) bool {
		v, err := command.Reply(reply)
		if answered = err == nil || bytes.HasPrefix(reply, []byte("-WRONGTYPE")); v.Kind == resp.Bulk {
			r.found = &message{Message: command.Message{Channel: []byte(m.Name), Payload: bytes.Clone(v.Text)}}
			r.to, r.after = m, f.readAnew()
		}
		return answered
	}, func() {
		if r.busy = r.found != nil; !answered { // behind the others, whose shards may serve
			r.due = slices.DeleteFunc(append(r.due, m), (*member).needsNoRecall)
		}
		f.stepRecalls()
		f.hub.passOn()
	})
}
