package transport

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestLostPacketsAreCounted(t *testing.T) {
	a, b := newEnd(t, 1, "127.0.0.1:0", ""), newEnd(t, 2, "127.0.0.1:0", "")
	a.say(b.contact, 0, nil)
	b.hear(t)
	b.say(a.contact, 0, nil)
	a.hear(t)
	if links := a.Packets(); len(links) != 1 || links[0].Peer != 2 || links[0].Sent == 0 || links[0].Lost != 0 {
		t.Fatalf("with nothing lost it counts %+v", links)
	}
	b.control(t, dropAll)
	eventually(t, "a packet counts as lost", func() bool {
		a.Send(cluster.Contact{ID: 2}, &wire.Frame{Header: wire.Header{From: 1}, Control: []wire.Control{&wire.Ping{}}}) // with no address it is not bypassed
		links := a.Packets()
		return len(links) == 1 && links[0].Lost > 0
	})
}
