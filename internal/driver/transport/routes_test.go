package transport

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// The node that has taken over an address answers on the connection that was
// meant for another. That must not make it the way to the other.
func TestAnAnswerFromTheWrongNodeHoldsNoRoute(t *testing.T) {
	for name, mend := range map[string]func(t *testing.T, sender, moved *end) cluster.Contact{
		"the sender learns the new address": func(_ *testing.T, _, moved *end) cluster.Contact { return moved.contact },
		"the moved node calls": func(t *testing.T, sender, moved *end) cluster.Contact {
			moved.say(sender.contact, 0, nil)
			sender.hear(t)
			return cluster.Contact{ID: moved.contact.ID}
		},
	} {
		t.Run(name, func(t *testing.T) {
			squatter, moved, sender := newEnd(t, 3, "127.0.0.1:0", ""), newEnd(t, 2, "127.0.0.1:0", ""), newEnd(t, 1, "127.0.0.1:0", "")
			sender.say(cluster.Contact{ID: moved.contact.ID, Addr: squatter.contact.Addr}, 0, nil)
			squatter.hear(t)
			squatter.say(sender.contact, 0, nil)
			sender.hear(t)
			sender.say(mend(t, sender, moved), 5, nil)
			if got := moved.hear(t); got.Seq != 5 {
				t.Fatalf("got %+v", got)
			}
		})
	}
}
