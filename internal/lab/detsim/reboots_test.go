package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// withOpenClaim parks a shard on one voter, and reboots that while three of its six witnesses are cut off.
func withOpenClaim(t *testing.T, play func(s *stage, mend func())) {
	t.Helper()
	inFleet(t, 1, 5, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.pools = 6, 5
		w.foundAndSettle()
		s := &stage{world: w, lead: w.leader(0)}
		s.followers = slices.DeleteFunc(w.voters(0), func(m *machine) bool { return m == s.lead })
		s.holdCopies()
		w.startTraffic()
		s.rest()
		if s.parkOnLeader(s.followers) == nil {
			t.Fatal("the shard has not parked")
		}
		for _, m := range s.followers {
			w.destroy(m)
		}
		w.pass(2 * time.Second)
		s.stopNow(s.lead, true)
		away := w.running()[:3]
		mend := s.sever(hostsOf(away)...)
		w.boot(s.lead)
		if w.pass(3 * time.Second); s.admitted(s.lead) {
			t.Fatal("the voter has resumed without its witnesses")
		}
		play(s, mend)
	})
}

func TestAClaimOutlastsRestarts(t *testing.T) {
	reboot := func(s *stage) { s.stopNow(s.lead, true) }
	restart := func(s *stage) { s.stopNow(s.lead, false) }
	kill := func(s *stage) { s.kill(s.lead) }
	for name, ends := range map[string][]func(*stage){
		"a reboot": {reboot}, "three reboots": {reboot, reboot, reboot}, "a restart": {restart}, "a crash": {kill},
		"all of them": {kill, restart, reboot, kill, restart, reboot},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withOpenClaim(t, func(s *stage, mend func()) {
				for _, end := range ends {
					end(s)
					s.boot(s.lead)
					s.pass(3 * time.Second)
				}
				if mend(); !s.await(10*time.Second, func() bool { return s.leader(0) != nil }) {
					t.Error("the shard stays down, though all witnesses answer")
				}
			})
		})
	}
}

// The second stop has a claim of its own, which a third may interrupt.
func TestAClaimOutlastsARebootAtAnyMoment(t *testing.T) {
	for after := time.Duration(0); after < 1500*time.Millisecond; after += 70 * time.Millisecond {
		withOpenClaim(t, func(s *stage, mend func()) {
			s.stopNow(s.lead, true)
			mend()
			s.boot(s.lead)
			s.pass(after)
			s.stopNow(s.lead, true)
			if s.boot(s.lead); !s.await(10*time.Second, func() bool { return s.leader(0) != nil }) {
				t.Errorf("the shard stays down after a reboot %v into its claim", after)
			}
		})
	}
}

// The disk is imaged before and after the second stop. No two starts may resume, and a first on the later image must.
func TestOnlyOneSuccessorTakesOverAClaim(t *testing.T) {
	const before, after = 0, 1
	type start struct {
		image int
		mark  bool
	}
	starts := []start{{before, false}, {before, true}, {after, false}, {after, true}}
	for _, first := range starts {
		for _, second := range starts {
			if first.mark && second.mark {
				continue // the first overwrites it
			}
			t.Run(fmt.Sprint(first, second), func(t *testing.T) {
				t.Parallel()
				withOpenClaim(t, func(s *stage, mend func()) {
					m := s.lead
					images := []*image{before: m.image.clone(), after: nil}
					s.stopNow(m, false)
					images[after] = m.image.clone()
					marks := m.marks
					mend()
					// Without word of its progress, only the claims tell the witnesses of the first.
					s.ensnare(func(from, _ *host, f *wire.Frame) bool {
						return from == &m.host && slices.ContainsFunc(f.Control, func(c wire.Control) bool {
							p, ok := c.(*wire.Progress)
							return ok && !p.Ask
						})
					})
					once := false
					for i, next := range []start{first, second} {
						if m.image, m.marks = images[next.image].clone(), (markStore{}); next.mark {
							m.marks = marks
						}
						s.boot(m)
						resumed := s.await(5*time.Second, func() bool { return s.admitted(m) })
						if (resumed && once) || (!resumed && i == 0 && next.image == after) {
							t.Fatalf("start %d has resumed: %t", i+1, resumed)
						}
						once = resumed
						s.crash(m)
					}
				})
			})
		}
	}
}
