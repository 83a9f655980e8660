package transport

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A connection's reader may be held up for long, and only it takes the connection apart.
func TestNothingMoreIsTakenFromADeletedSecret(t *testing.T) {
	stale, rotating, deleteOld := keeper(t)
	p := &polled{T: t, node: newPolledNode(t, 1, rotating), gateway: newEnd(t, 2, "", stale)}
	p.gateway.say(p.node.contact, 0, nil)
	p.node.hear(t)
	p.node.say(p.gateway.contact, 0, nil)
	p.gateway.hear(t)
	p.openShortcut()
	for range 2 * cap(p.node.frames) {
		p.gateway.say(p.node.contact, 0, nil)
	}
	eventually(t, "the reader is held up", func() bool { return len(p.node.frames) == cap(p.node.frames) })
	var datagram []byte
	p.gateway.datagrams.mu.Lock()
	for _, c := range p.gateway.datagrams.byID {
		datagram = c.shortcut.envelope.seal(nil, wire.StreamAfter(c.firstSent.Load()).Append(nil, p.nextPoll()))
	}
	p.gateway.datagrams.mu.Unlock()

	deleteOld()
	p.node.sweep()
	if _, f := p.node.datagrams.take(datagram, new(sockaddr), 0); f != nil {
		t.Error("a datagram was taken")
	}
	taken := 0
	eventually(t, "the connection ends", func() bool {
		ended := p.node.Closes()["revoked"] > 0
		for ; len(p.node.frames) > 0; taken++ {
			<-p.node.frames
		}
		return ended
	})
	if late := taken - cap(p.node.frames); late > 1 {
		t.Errorf("%d frames were taken afterwards", late)
	}
}
