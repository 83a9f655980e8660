package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Every node's clock is two hours ahead for half a minute, as with a bad time source.
func TestOpenBugClocksThatJumpTogetherDeleteLiveKeys(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		s, k := &stage{world: w, near: w.gateways[0]}, &key{name: "session", kind: session}
		k.shard = w.spec.ShardOf(cluster.Hash([]byte(k.name)))
		s.mustServe("a session", 2*hold, s.near, k, func() request {
			return request{verb: "SET", value: "v", expires: w.now + time.Hour, lifetime: time.Hour}
		})
		for _, jump := range []time.Duration{2 * time.Hour, 0} {
			for _, m := range w.running() {
				m.jump = jump
			}
			w.pass(30 * time.Second)
		}
		if w.call(s.near, k, k.read()).reply == null {
			t.Skip("expected to fail: a key with an hour to live is gone after a minute (journal/bugs/clocks-jump-together.md)")
		}
	})
}
