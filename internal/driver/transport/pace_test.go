package transport

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Only a least time is asserted, which a busy machine cannot break.
func TestLargeMessagesKeepToASlowLinkAndSmallOnesPass(t *testing.T) {
	const rate, size = 1 << 20, 256 << 10
	for name, c := range map[string]struct {
		own, far int64
		// crossings is how many messages share the slow link.
		crossings int
	}{"the sender's": {rate, 0, 2}, "the receivers'": {0, rate, 1}} {
		sender, nodes := newEnd(t, 9, "", ""), []*end{newEnd(t, 1, "127.0.0.1:0", ""), newEnd(t, 2, "127.0.0.1:0", "")}
		sender.link = slowLink(c.own)
		start := time.Now()
		for _, node := range nodes {
			sender.Send(node.contact, &wire.Frame{
				Header: wire.Header{From: 9, To: node.contact.ID}, ToLinkRate: c.far,
				Replies: []wire.Reply{{Seq: 1, Body: make([]byte, size)}, {Seq: 2}},
			})
		}
		for _, node := range nodes {
			if small, large := node.hear(t), node.hear(t); small.Seq != 2 || len(large.Body) != size {
				t.Fatalf("%s link: first came %d, and then %d bytes", name, small.Seq, len(large.Body))
			}
		}
		if took, least := time.Since(start), time.Duration(c.crossings*size-2*pacedBurst)*time.Second/rate; took < least {
			t.Errorf("%s link was crossed in %v, and needs %v", name, took, least)
		}
	}
}
