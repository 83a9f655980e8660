package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestKeysExpireByTheTrueTime(t *testing.T) {
	for hazard, story := range map[string]func(*stage){
		expiryUnderOverload: (*stage).expireUnderOverload,
		lifetimeAtWakening:  (*stage).wakeToALifetime,
		expiryUnderSlew:     (*stage).slewLeaderClock,
		expiryAfterALeap:    (*stage).leapLeaderCounter,
		fastVotersCutOff:    (*stage).cutOffFastVoters,
	} {
		t.Run(hazard, func(t *testing.T) {
			playOnEachSeed(t, hazard, func(w *world) { story(&stage{world: w, near: w.gateways[0], far: w.gateways[1]}) })
		})
	}
}

// In a cell too large for a node to hear most of it unasked, keys get lifetimes. Whatever
// then happens to a minority of the clocks, each key must still be there.
func TestNoMinorityOfClocksMovesTheTime(t *testing.T) {
	hasten := func(machines []*machine) (hosts []*host) {
		for _, m := range machines {
			m.jump = 2 * time.Hour
			hosts = append(hosts, &m.host)
		}
		return hosts
	}
	restart := func(s *stage, machines []*machine) {
		for _, m := range machines {
			s.kill(m)
			s.boot(m)
		}
	}
	for name, c := range map[string]struct {
		spot  int
		story func(*stage)
	}{
		"nearly half of an idle cell": {42, func(s *stage) {
			hasten(s.machines[:(len(s.machines)-1)/2])
			s.pass(30 * time.Second)
		}},
		"a shard's voters, cut off until they give up the rest, and restarted": {12, func(s *stage) {
			voters := s.voters(s.shard)
			mend := s.sever(hasten(voters)...)
			s.pass(12 * time.Minute)
			restart(s, voters)
			s.pass(10 * time.Second)
			mend()
		}},
		"the whole cell's, one part after another": {12, func(s *stage) {
			for part := range slices.Chunk(s.machines, (len(s.machines)-1)/2) {
				hasten(part)
				s.pass(10 * time.Second)
				for _, m := range part {
					m.jump = 0
				}
				s.pass(6 * time.Second)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, c.spot, 1, 24, func(w *world) {
				w.setup.clients, w.setup.keys = 0, 0
				w.foundAndSettle()
				w.startTraffic()
				s, expires := &stage{world: w, near: w.gateways[0]}, w.now+time.Hour
				var keys []*key
				for i := range 100 {
					k := &key{name: fmt.Sprint("session", i), kind: session}
					k.shard = w.owners.ShardOf(cluster.Hash([]byte(k.name)))
					s.mustServe("a write", time.Second, s.near, k, func() request { return request{verb: "SET", value: "v", expires: expires} })
					keys = append(keys, k)
				}
				c.story(s)
				w.pass(15 * time.Second)
				for _, k := range keys {
					if op := w.call(s.near, k, k.read()); op.err != nil || op.reply == null {
						t.Fatalf("%v before its time: %v", expires-w.now, op)
					}
				}
			})
		})
	}
}

// Only a census tells a node of a large, idle cell that most clocks have been set right.
func TestTimeFollowsAMajorityOfALargeCell(t *testing.T) {
	inFleet(t, 1, 72, 1, 8, func(w *world) {
		w.foundAndSettle()
		for _, jump := range []time.Duration{time.Hour, 0} {
			for _, m := range w.machines[:len(w.machines)*2/3] {
				m.jump = jump
			}
			w.pass(20 * time.Second)
			for _, m := range w.machines {
				if off := insist[*wire.Inspection](w, m, &wire.Inspect{}).Time.Sub(epoch.Add(w.now + jump)); off.Abs() > 2*maxSkew {
					t.Fatalf("with most clocks %v ahead, %s is off from them by %v", jump, m.name, off)
				}
			}
		}
	})
}
