package detsim

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// The first attempt is in a majority's logs, and the heir is lost with the second.
func TestAWriteThatWasTakenOverIsNotReportedUnapplied(t *testing.T) {
	onQuietShard(t, func(w *world, shard cluster.ShardID, call func(router.Call, ...string) *timed) {
		lead, gateway := w.leader(shard), &w.gateways[0].host
		release := w.ensnare(func(from, to *host, _ *wire.Frame) bool { return from == &lead.host && to == gateway })
		refuse := w.ensnare(func(from, _ *host, f *wire.Frame) bool {
			for i := range f.Requests {
				if from == gateway && f.Requests[i].Attempt > 1 {
					f.Requests[i].Deadline = 1 // so that each is refused
				}
			}
			return false
		})
		write := call(router.Call{Write: true}, "INCR", "k")
		w.pass(2 * hold)
		release(false)
		refuse(false)
		read := call(router.Call{}, "GET", "k")
		w.pass(time.Second)
		if counterValue(read.Body) != 101 || w.takeovers() == 0 {
			t.Fatalf("the counter is %q after %d takeovers, so the story was not told", read.Body, w.takeovers())
		}
		if write.Err != nil && strings.HasPrefix(write.Err.Error(), router.ErrNotApplied.Error()) {
			t.Errorf("a write that applied ended with %v", write.Err)
		}
	})
}
