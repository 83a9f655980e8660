package node

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// An error in a reply's body tells a gateway that no attempt at the write has taken effect.
func TestAnOldGatewaysWriteGetsAnErrorOnlyIfNoAttemptCanApply(t *testing.T) {
	for _, c := range []struct {
		format  cluster.Format
		request wire.Request
		told    bool
	}{
		{cluster.Format7, wire.Request{Attempt: 2}, true},
		{cluster.Format7, wire.Request{Attempt: 1, Write: true}, false},
		{cluster.Format8, wire.Request{Attempt: 2, Write: true}, false},
		{cluster.Format8, wire.Request{Attempt: 1, Write: true}, true},
	} {
		w, table := &replyingTown{town: newTown(t)}, []cluster.Machine{citizen(1, 0)}
		n := w.start(table[0], table, atlasOf(c.format, table))
		n.out = wire.NewOutbox(w)
		f := wire.Frame{Header: wire.Header{From: cluster.NewVisitorID(9)}, Requests: []wire.Request{c.request}}
		n.RefuseOldProgram(&f)
		n.out.Flush()
		if len(f.Requests) > 0 || len(w.replies) != 1 {
			t.Fatalf("%+v: the frame keeps %v, and the replies are %v", c, f.Requests, w.replies)
		}
		reply := w.replies[0]
		if strings.Contains(string(reply.Body), "older than release 0.9") != c.told || reply.Status.Refuses() == c.told {
			t.Errorf("%+v: got %+v", c, reply)
		}
	}
}

type replyingTown struct {
	*town
	replies []wire.Reply
}

func (w *replyingTown) Send(_ cluster.Contact, f *wire.Frame) {
	w.replies = append(w.replies, f.Replies...)
}
