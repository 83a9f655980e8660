package serve

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

type keptReplies []wire.Reply

func (k *keptReplies) Send(_ cluster.Contact, f *wire.Frame) { *k = append(*k, f.Replies...) }

func TestACarriedPollsStampCountsTheWaitForOtherVoters(t *testing.T) {
	const gateway, seq, wait = 9, 1, 50 * time.Millisecond
	var sent keptReplies
	f := &Front{now: time.Second}
	f.Out = wire.NewOutbox(&sent)
	stamp := wire.StampAt(f.now)
	f.bundles.open(pollID{gateway, seq}, f.now)
	f.sendReply(gateway, &wire.Reply{Seq: seq, Status: wire.Attested, Stamp: stamp})
	f.now += wait
	for range 2 {
		if f.Out.Flush(); len(sent) > 0 {
			t.Fatal("an answer has left before the others")
		}
		f.sendReply(gateway, &wire.Reply{Seq: seq, Status: wire.Attested})
	}
	if f.Out.Flush(); len(sent) != 3 || sent[0].Stamp != stamp {
		t.Errorf("the gateway is sent %+v, and not three answers with its stamp of %d unchanged", sent, stamp)
	}
}
