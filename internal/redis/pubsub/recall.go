package pubsub

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// An exchange cannot keep a message for a subscriber that it has yet to hear of. But some publishers first store each message in a key
// of the channel's name. That key is read once the subscription has taken effect, and then the exchange. If no message has come
// by then, the key's is the last that was missed, and the subscriber gets it, unless it has had it, or it is older than the subscription.

// Recall is how to find a topic's last message.
type Recall struct {
	// Read is of the key that keeps it.
	Read []byte
	// Older reports whether a message that has just been read is known to be from before the client subscribed.
	Older func(payload []byte) bool
}

// mostHad bounds the messages that a subscriber is known to have had.
const mostHad = 1 << 10

func (m *message) digest() uint64 { return xxhash.Sum64(m.Channel) ^ xxhash.Sum64(m.Payload) }

// noteHad takes in the letters that go to the client.
func (s *Subscriber) noteHad(letters []Letter) {
	for _, l := range letters {
		if l.to.recall != nil {
			s.had = append(s.had[max(len(s.had)+1-mostHad, 0):], l.digest())
		}
	}
}

// recalls are a feed's. It makes one at a time, which bounds their memory.
type recalls struct {
	due  []*member
	busy bool
	// found, unless it is nil, is for a member, once a call of the feed is done.
	found *message
	to    *member
	after reading
}

func (m *member) needsNoRecall() bool { return m.stage != active || m.recall == nil || m.posted }

// stepRecalls must be followed by Hub.passOn.
func (f *feed) stepRecalls() {
	r := &f.recalls
	if r.found != nil && r.after.done() {
		if !r.to.needsNoRecall() && !slices.Contains(r.to.subscriber.had, r.found.digest()) {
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
	f.callAt(cluster.Hash([]byte(m.Name)), router.Call{Body: m.recall.Read}, func(reply []byte) bool {
		v, err := command.Reply(reply)
		if answered = err == nil || bytes.HasPrefix(reply, []byte("-WRONGTYPE")); v.Kind == resp.Bulk && !m.recall.Older(v.Text) {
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
