package detsim

import (
	"errors"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestAKeyOfAnotherShardIsRefusedWholeAndAtOnce(t *testing.T) {
	inFleet(t, 1, 7, 1, 4, func(w *world) {
		w.setup.clients = 0
		w.foundAndSettle()
		w.startTraffic()
		g, owners := w.gateways[0], w.gateways[0].router.Map()
		own, foreign := "a", "b"
		shard := owners.ShardOf(cluster.Hash([]byte(own)))
		for owners.ShardOf(cluster.Hash([]byte(foreign))) == shard {
			foreign += "b"
		}
		call := func(write bool, commands ...[]string) (result router.Result) {
			done := false
			g.process.post(func() {
				g.router.Submit(router.Call{To: w.owners.Start(shard), Write: write, Body: command.Body(commands...), Done: func(r router.Result) { result, done = r, true }})
			})
			if !w.await(hold/2, func() bool { return done }) {
				t.Fatalf("%q is held", commands)
			}
			return result
		}
		call(true, []string{"SET", own, "old"})
		const swallow = "redis.call('SET', KEYS[1], 'new') redis.pcall('GET', KEYS[2]) return 1"
		for name, r := range map[string]router.Result{
			"a read":   call(false, []string{"GET", foreign}),
			"a write":  call(true, []string{"SET", own, "new"}, []string{"SET", foreign, "new"}),
			"a script": call(true, []string{"EVAL", swallow, "2", own, foreign}),
		} {
			if !errors.Is(r.Err, router.ErrNotApplied) || !strings.Contains(r.Err.Error(), "does not own") {
				t.Errorf("%s got %q, %v", name, r.Body, r.Err)
			}
		}
		if v, err := command.Reply(call(false, []string{"GET", own}).Body); string(v.Text) != "old" {
			t.Errorf("the shard's own key is %v, %v", v, err)
		}
	})
}
