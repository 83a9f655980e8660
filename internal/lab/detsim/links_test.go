package detsim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// onStage plays a story on a healthy cell, with a shard that the planner has no part in.
// Its outcome must not depend on the seed, so it is played on several.
func onStage(t *testing.T, play func(s *stage, planner *machine)) {
	inBothModes(t, func(t *testing.T) { playOnStage(t, play) })
}

func playOnStage(t *testing.T, play func(s *stage, planner *machine)) {
	for seed := uint64(1); seed <= seeds(3); seed++ {
		inFleet(t, seed, 12, 1, 8, func(w *world) {
			w.found()
			w.setup.profile = scripted
			w.startTraffic()
			w.awaitHealth("before a story", healTime)
			planner := w.plannerOf(0)
			k := w.traffic.keys[slices.IndexFunc(w.traffic.keys, func(k *key) bool {
				return k.kind == register && !slices.Contains(w.members(k.shard), planner)
			})]
			s := &stage{world: w, key: k, shard: k.shard, lead: w.leader(k.shard), near: w.gateways[0], far: w.gateways[1]}
			s.followers = slices.DeleteFunc(w.voters(s.shard), func(m *machine) bool { return m == s.lead })
			play(s, planner)
			w.heal()
			w.useEveryKey()
			w.checkHistory()
		})
	}
}

func TestALargeValueCrossesEachLinkOnce(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		if s.carryAt(slowestLink); s.reached[largeValueCarried] == 0 {
			t.Error("the links were not slow")
		}
	})
}

// Five crossings fit in the hold, and six do not.
func TestAStandbyDoesNotDelayALargeValue(t *testing.T) {
	t.Parallel()
	t.Run(withStandbys[1:], func(t *testing.T) {
		playOnStage(t, func(s *stage, _ *machine) {
			if !s.await(time.Minute, func() bool { return len(s.members(s.shard)) > cluster.ReplicationFactor }) {
				t.Fatal("the shard has no standby")
			}
			s.pass(10 * time.Second)
			s.carryAt(slowestLink * 9 / 10)
		})
	})
}

// The gateway's readings of most nodes' clocks are then behind, by as long as it slept.
func TestALargeValueHasItsWholeHoldAfterASuspend(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		for _, k := range s.traffic.keys {
			s.call(s.near, k, s.drawWrite(k))
		}
		resume := s.near.process.pause(true)
		s.pass(2 * time.Second)
		resume()
		s.carryAt(slowestLink)
	})
}

// With so little memory for the log, entries leave it while a relay still holds them.
func TestALargeValueFollowsRelayedEntries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		inFleet(t, seed, 12, 1, 1, func(w *world) {
			w.setup.profile, w.setup.checkpointBytes, w.setup.thinkTime = scripted, 256, 5*time.Millisecond
			w.found()
			w.startTraffic()
			w.tell(func(s *stage) {
				s.rest()
				s.write(s.near)
				sent, collect := map[cluster.ReplicaID]int{}, s.lead.process.sent
				s.lead.process.sent = func(f *wire.Frame) {
					for i := range f.Shard {
						sent[f.Shard[i].To] += f.Shard[i].Payload() / largeValueBytes
					}
					collect(f)
				}
				s.limitLinks(10 * slowestLink)
				body := command.Body([]string{"SET", "large", strings.Repeat("v", largeValueBytes)})
				s.near.process.post(func() { s.near.router.Submit(router.Call{Write: true, Body: body, Done: func(router.Result) {}}) })
				if s.pass(hold); slices.Max(slices.Collect(maps.Values(sent))) != 1 {
					t.Errorf("seed %d: the followers were sent the value so often: %v", seed, sent)
				}
			})
		})
	}
}

func TestAPartialPartitionCostsNoRequest(t *testing.T) {
	costly(t)
	// Hosts are the gateway, the leader, the planner, and the followers 0 to 3. Each word
	// cuts its first host from the rest.
	for name, words := range map[string][]string{
		"gateway from the leader":                       {"gL"},
		"gateway from all voters but one":               {"gL012"},
		"gateway from the planner and the leader":       {"gPL"},
		"leader from two followers":                     {"L01"},
		"leader from the majority":                      {"L012"},
		"leader from the planner and the gateway":       {"LPg"},
		"the one voter in reach is cut from the leader": {"gL012", "L3"},
	} {
		for _, way := range []cut{{in: true, out: true}, {in: true}, {out: true}} {
			t.Run(fmt.Sprintf("%s/in %t out %t", name, way.in, way.out), func(t *testing.T) {
				t.Parallel()
				onStage(t, func(s *stage, planner *machine) {
					hosts := map[rune]*host{'g': &s.near.host, 'L': &s.lead.host, 'P': &planner.host}
					for i, m := range s.followers {
						hosts['0'+rune(i)] = &m.host
					}
					var cuts []*cut
					for _, word := range words {
						c := &cut{inside: []*host{hosts[rune(word[0])]}, in: way.in, out: way.out}
						for _, other := range word[1:] {
							c.outside = append(c.outside, hosts[other])
						}
						cuts = append(cuts, c)
					}
					start := s.now
					if s.serveDespite(cuts, 10*time.Second); s.now-start < 10*time.Second {
						t.Error("the shard was out of reach")
					}
				})
			})
		}
	}
}

// The hub is the only voter that reaches a majority. It must take over, even if its log is the shortest.
func TestAHubTakesOverWhateverItsLog(t *testing.T) {
	t.Parallel()
	for _, behind := range []bool{false, true} {
		onStage(t, func(s *stage, _ *machine) {
			s.rest()
			s.write(s.near)
			s.pass(time.Second)
			hub, release := s.followers[0], func(bool) {}
			if behind {
				release = s.ensnare(func(_, to *host, f *wire.Frame) bool { return to == &hub.host && s.carries(f, wire.Append) })
				s.call(s.near, s.key, request{verb: "SET", value: "ahead"})
				s.pass(wire.RideWait + 50*time.Millisecond) // a relay may still hold it for the hub
			}
			mends := []func(){s.sever(&s.lead.host), s.sever(&s.followers[3].host)}
			spokes := &cut{inside: hostsOf(s.followers[1:2]), outside: hostsOf(s.followers[2:3]), in: true, out: true}
			s.network.cuts = append(s.network.cuts, spokes)
			release(false)
			op := s.call(s.near, s.key, s.drawWrite(s.key))
			if !s.withinReach() || op.err != nil {
				t.Errorf("behind: %t, within reach: %t, and %v", behind, s.withinReach(), op)
			}
			s.mend(spokes)
			for _, mend := range mends {
				mend()
			}
		})
	}
}

// Each entry that a relay brings names a leader, which the voter still cannot ask.
func TestAVoterThatHearsItsLeaderOnlyByRelayFindsAWayRound(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		var relayed *host
		release := s.ensnare(func(_, to *host, f *wire.Frame) bool {
			if slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Shard == s.shard && m.Via != 0 }) &&
				slices.Contains(hostsOf(s.followers), to) {
				relayed = to
			}
			return false
		})
		if !s.await(5*time.Second, func() bool { return s.write(s.near) && relayed != nil }) {
			fail("no voter gets its entries by relay", "")
		}
		release(true)
		writing := true
		var keepWriting func()
		keepWriting = func() {
			if writing {
				s.start(s.far, s.drawWrite(s.key))
				s.after(50*time.Millisecond, keepWriting)
			}
		}
		keepWriting()
		others := slices.DeleteFunc(hostsOf(s.voters(s.shard)), func(h *host) bool { return h == relayed })
		s.serveDespite([]*cut{
			{inside: []*host{&s.near.host}, outside: others, out: true},
			{inside: []*host{&s.lead.host}, outside: []*host{relayed}, out: true},
		}, 5*time.Second)
		writing = false
	})
}

func TestAGatewayThatNeverHeardThePlannerFindsEveryShard(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, planner *machine) {
		c := &cut{inside: []*host{&s.near.host}, outside: []*host{&planner.host}, in: true, out: true}
		s.network.cuts = append(s.network.cuts, c)
		s.bootGateway(s.near)
		s.await(time.Second, func() bool { return s.near.router.Spec() == s.spec })
		for _, k := range s.traffic.keys {
			if op := s.call(s.near, k, s.drawWrite(k)); op.err != nil {
				t.Error(op)
			}
		}
		s.mend(c)
	})
}

func TestARequestThatEndsLeadersStopsAtTwo(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		// Whichever leader would replicate the write dies instead.
		var dead []*machine
		release := s.ensnare(func(from, _ *host, f *wire.Frame) bool {
			fatal := slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Payload() > 4000 })
			m := s.machineAt(from)
			if fatal && !slices.Contains(dead, m) {
				dead = append(dead, m)
				s.after(0, func() { s.crash(m) })
			}
			return slices.Contains(dead, m)
		})
		op := s.call(s.near, s.key, request{verb: "SET", value: fmt.Sprintf("%05000d", 1)})
		if len(dead) != 2 || !errors.Is(op.err, router.ErrUnknown) || op.end-op.start > 2*time.Second {
			t.Errorf("%d machines died, and the call ended after %v with %v", len(dead), op.end-op.start, op.err)
		}
		s.mustWrite("the shard is down", time.Second)
		release(false)
		for _, m := range dead {
			s.boot(m)
		}
	})
}

// Nothing commits for longer than a leader would otherwise stay in office.
func TestALeaderOutlastsALargeWrite(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		release, term := s.starve(s.followers...), s.lead.replicas[s.shard].term
		op := s.start(s.near, request{verb: "SET", value: strings.Repeat("v", wire.LargeBytes)})
		s.pass(hold - 500*time.Millisecond)
		release(true)
		if s.finish(op); op.err != nil || s.lead.replicas[s.shard].term != term {
			t.Errorf("the call ended with %v, and term %d became %d", op.err, term, s.lead.replicas[s.shard].term)
		}
	})
}

// Raft repeats its probe of a follower that has missed entries at every heartbeat.
func TestAFollowerThatMissedALargeEntryIsSentItOnce(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		s.write(s.near)
		late := s.followers[0]
		release := s.starve(late)
		s.call(s.near, s.key, request{verb: "SET", value: strings.Repeat("v", largeValueBytes)})
		release(false)
		links, lift := s.limitLinks(slowestLink)
		s.pass(3 * time.Second)
		lift()
		carried := links.carriedTo[&late.host] // a follower whose relay it was may lack the entry too
		if got, want := late.replicas[s.shard].applied, s.lead.replicas[s.shard].applied; got != want || carried/largeValueBytes != 1 {
			t.Errorf("it applied %d of %d entries, for %d bytes", got, want, carried)
		}
	})
}

// The sender's own pings may wait in its kernel behind the message.
func TestANodeAnswersAMessageThatIsArriving(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		to, answered := s.followers[0], false
		s.watchControl(func(from, dest *host, c wire.Control) {
			pong, ok := c.(*wire.Pong)
			answered = answered || (ok && pong.Sent == 0 && from == &to.host && dest == &s.lead.host)
		})
		s.lead.process.deliver(to.process, &wire.Frame{Header: wire.Header{Cluster: s.spec.ID, From: s.lead.id, To: to.id}, Arriving: true}, "")
		if s.pass(time.Millisecond); !answered {
			t.Error("no pong came")
		}
	})
}

func TestALargeValueCrossesEachLinkOnceAfterAPartition(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		s.call(s.near, s.key, s.drawWrite(s.key))
		c := &cut{inside: []*host{&s.near.host}, outside: []*host{&s.lead.host}, in: true, out: true}
		s.network.cuts = append(s.network.cuts, c)
		for range 20 {
			s.pass(200 * time.Millisecond)
			s.call(s.near, s.key, s.drawWrite(s.key))
		}
		s.mend(c)
		s.carryAt(16_000_000)
	})
}
