package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// All of its replicas are paused. No roll call gets through, since a takeover would hide a read that was dropped.
func TestAReadThatWaitsAtAWakingLeaderIsAnsweredAtOnce(t *testing.T) {
	onQuietShard(t, func(w *world, shard cluster.ShardID, call func(router.Call, ...string) *timed) {
		w.ensnare(func(_, _ *host, f *wire.Frame) bool {
			return slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Poll.Want == wire.WantPresence })
		})
		var resumes []func()
		for _, m := range w.machinesWhere(func(m *machine) bool { return m.replicas[shard] != nil }) {
			resumes = append(resumes, m.process.pause(false))
		}
		w.pass(1200 * time.Millisecond)
		read := call(router.Call{AtLeader: true}, "GET", "k")
		w.pass(10 * time.Millisecond)
		for _, resume := range resumes {
			resume()
		}
		w.pass(time.Second)
		t.Logf("it took %v", read.took)
		read.want(t, 100*time.Millisecond)
	})
}
