package detsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// tellOnSmallFleets plays a story on a few seeds, with standbys and little memory for the log.
func tellOnSmallFleets(t *testing.T, story func(*stage)) {
	t.Parallel()
	for seed := uint64(1); seed <= 8; seed++ {
		inFleet(t, seed, 6, 1, 1, func(w *world) {
			w.setup.profile, w.setup.standbys, w.setup.onDemand, w.setup.checkpointBytes = scripted, true, 3, 256
			w.foundAndSettle()
			w.startTraffic()
			w.tell(story)
		})
	}
}

func TestOpenBugALargeValueWaitsForAVoterThatCatchesUp(t *testing.T) {
	tellOnSmallFleets(t, func(s *stage) {
		defer func() {
			if cause := recover(); cause != nil && strings.HasPrefix(asFailure(cause).Check, "a large value") {
				t.Skipf("expected to fail: %s (journal/bugs/large-values-on-thin-links.md)", asFailure(cause).Check)
			} else if cause != nil {
				panic(cause)
			}
		}()
		m := s.followers[0]
		s.rest()
		s.operator.send(m, &wire.ReportAck{Removed: []wire.Stray{{Shard: s.shard, Replica: m.replicas[s.shard].replica.ID()}}})
		for range 5 {
			s.write(s.near)
		}
		s.carryAt(slowestLink)
	})
}

// The whole cell's frames get ever later. As that ends, the gateway hears only one voter, which the leader no longer hears.
func TestALinkFailsOneWayJustAfterItWasSlow(t *testing.T) {
	tellOnSmallFleets(t, func(s *stage) {
		m := s.followers[0]
		s.rest()
		for delay := time.Millisecond; delay < 400*time.Millisecond; delay += time.Millisecond / 2 {
			until := s.now + 10*time.Millisecond
			release := s.ensnare(func(from, to *host, _ *wire.Frame) bool {
				return s.now < until && s.machineAt(from) != nil && s.machineAt(to) != nil
			})
			s.after(delay+10*time.Millisecond, func() { release(true) })
			if s.pass(10 * time.Millisecond); delay%(20*time.Millisecond) == 0 {
				s.start(s.far, s.drawWrite(s.key))
			}
		}
		for i := range 50 { // so that it goes on hearing its leader
			s.after(time.Duration(i)*100*time.Millisecond, func() { s.start(s.far, s.drawWrite(s.key)) })
		}
		others := slices.DeleteFunc(hostsOf(s.machines), func(h *host) bool { return h == &m.host })
		s.serveDespite([]*cut{{inside: []*host{&s.near.host}, outside: others, in: true}, {inside: []*host{&m.host}, outside: []*host{&s.lead.host}, out: true}}, 5*time.Second)
	})
}
