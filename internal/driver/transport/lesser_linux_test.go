package transport

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestADatagramCarriesOnlyWhatItsConnectionMay(t *testing.T) {
	whole := secretFile(t)
	node, gateway := newPolledNode(t, 1, whole), newEnd(t, 2, "", lesserFile(t, whole))
	pingsThrough(t, gateway, node, 1)
	c := gateway.route(node.contact, 0)
	taken := func(message wire.Control) bool {
		var sealed []byte
		gateway.datagrams.mu.Lock()
		if first, e := c.firstSent.Load(), c.shortcut.envelope; e != nil {
			sealed = e.seal(nil, wire.StreamAfter(first).Append(nil, &wire.Frame{Header: *first, Control: []wire.Control{message}}))
		}
		from := c.shortcut.to
		gateway.datagrams.mu.Unlock()
		_, f := node.datagrams.take(sealed, &from, 0)
		return f != nil
	}
	eventually(t, "a ping is taken", func() bool { return taken(&wire.Ping{}) })
	if taken(&wire.Drain{}) {
		t.Fatal("the node took an order to drain")
	}
}
