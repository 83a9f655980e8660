package audit

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// servesEveryTag fails unless a gateway writes and reads each tag at the first try.
func (c *spread) servesEveryTag(g *guest) {
	c.t.Helper()
	var failed atomic.Int64
	each(tags, func(tag int) {
		conn, err := dial(g.addr)
		if err != nil {
			c.t.Error(err)
			return
		}
		defer conn.Close()
		for _, o := range []op{c.set(conn, tag), c.read(conn, c.begin(register, tag))} {
			if o.outcome != done && failed.Add(1) <= 3 {
				c.t.Errorf("through the gateway on %s: %v", g.host, o)
			}
		}
	})
}

// A gateway sleeps while pools are replaced, so that its routes name machines that are gone.
func TestStaleRoutes(t *testing.T) {
	c := startSmallSpread(t, "--replace-after", "1s")
	for round, pools := range [][]string{{"pool-1", "pool-2"}, {"pool-3", "pool-4", "pool-5"}, {"pool-1", "pool-2", "pool-3", "pool-4", "pool-5", "pool-6"}} {
		g := c.gateways[round]
		must(t, syscall.Kill(g.pid, syscall.SIGSTOP))
		for _, pool := range pools {
			old := c.ids(pool)
			c.reclaim("2s", pool)
			await(t, "a replacement", time.Minute, func() bool { now := c.ids(pool); return len(now) == 1 && now[0] != old[0] })
			c.awaitStandbys(shards)
		}
		// Only the nodes that are left can then tell it the way.
		var planners []string
		if round == 1 {
			planners = c.ids("on-demand")
			c.do("crash", planners...)
		}
		must(t, syscall.Kill(g.pid, syscall.SIGCONT))
		time.Sleep(3 * time.Second)
		c.servesEveryTag(g)
		c.do("restart", planners...)
		c.heal()
	}
	c.judge()
}

// Voters change places with standbys again and again, while the planner dies or cannot hear a leader.
func TestSwapsUnderATroubledPlanner(t *testing.T) {
	t.Parallel()
	c := startSpread(t, "--replace-after", "2s")
	planners := c.ids("on-demand")
	distinctPools := func() {
		pool := map[string]string{}
		for _, m := range c.machines() {
			pool[m.ID] = m.Pool
		}
		for tag := range 32 {
			var pools []string
			p := c.locate(tag)
			for _, id := range p.Voters {
				pools = append(pools, pool[id])
			}
			if slices.Sort(pools); len(slices.Compact(pools)) < min(len(p.Voters), 5) {
				t.Errorf("two voters share a pool: %+v", p)
			}
		}
	}
	for round := range 6 {
		c.awaitStandbys(shards)
		c.survey()
		leader, followers := c.voters()
		switch round % 3 {
		case 0:
			mend := c.sever(cmd(leader), planners)
			c.reclaim("0s", c.machine(followers[0]).Pool)
			c.heal()
			mend()
		case 1:
			c.reclaim("5s", c.machine(leader).Pool)
			time.Sleep(below(time.Second))
			c.bounce(time.Second, planners...)
			time.Sleep(5 * time.Second)
		default:
			c.do("pause", leader, followers[0])
			briefly()
			c.do("pause", planners...)
			c.do("resume", leader, followers[0])
			briefly()
			c.do("resume", planners...)
		}
		c.heal()
		distinctPools()
	}
	c.awaitStandbys(shards)
	c.judge()
}
