package detsim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// onOneShard plays a story once, on a cluster of one shard, and then requires that nothing has leaked.
func onOneShard(t *testing.T, play func(*stage)) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 1, func(w *world) {
		w.found()
		w.setup.profile = scripted
		w.startTraffic()
		w.pass(10 * time.Second) // for the cluster to reach its format
		w.tell(func(s *stage) {
			s.rest()
			play(s)
		})
		w.heal()
		w.awaitAnswers()
		w.awaitNoRows()
	})
}

func (s *stage) mustRun(words ...string) {
	if _, err := s.awaitWrite(s.shard, 0, words); err != nil {
		fail("a write failed", "%.40q: %v", words[:2], err)
	}
}

// addKeys gives the shard so many keys that a pass at the slow pace takes over ten seconds.
func (s *stage) addKeys() { s.mustRun(numbered("MSET", 15_000, "key#", "")...) }

func TestBoundedLiveDataMeansBoundedStoredBytes(t *testing.T) {
	all := churns()
	for _, db := range []command.DB{0, 1} {
		t.Run(fmt.Sprint("database ", db), func(t *testing.T) {
			onOneShard(t, func(s *stage) {
				for _, name := range slices.Sorted(maps.Keys(all)) {
					t.Log(name)
					s.churn(all[name], db)
					s.awaitHealth("after a story", healTime)
					s.awaitNoRows()
					s.await(time.Second, func() bool { return s.leader(s.shard) != nil }) // it may be handing over
					s.lead = s.leader(s.shard)
				}
			})
		})
	}
}

func TestWritersThatOutrunTheSweepWaitForIt(t *testing.T) {
	onOneShard(t, func(s *stage) {
		s.addKeys()
		// A pass now takes 3 s, in which these writers could add ten times the live data.
		s.workTime = 200 * time.Millisecond
		before, value, stopped, saved := s.storedBytes(s.lead, s.shard), strings.Repeat("v", 16<<10), false, 0
		var write func(resp.Value, error)
		write = func(_ resp.Value, err error) {
			if err == nil {
				saved++
			}
			if s.traffic.clock++; !stopped {
				s.sendWrite(s.shard, 0, [][]string{{"SET", fmt.Sprint("{t}new", s.traffic.clock), value, "PX", "1"}}, write)
			}
		}
		for range 12 {
			write(resp.Value{}, router.ErrNotApplied)
		}
		for range 20 {
			s.pass(500 * time.Millisecond)
			if stored := s.storedBytes(s.lead, s.shard); stored > 3*before {
				fail(outgrown, "from %d bytes to %d", before, stored)
			}
		}
		if stopped, s.workTime = true, 0; saved < 12 {
			t.Errorf("only %d writes were taken", saved)
		}
		s.pass(2 * hold)
	})
}

func TestTheSweepKeepsUpWithABusyHashAndRefusesNoWrite(t *testing.T) {
	onOneShard(t, func(s *stage) {
		refused, writing, writes, end := 0, 4, 0, s.now+3*time.Second
		s.ensnare(func(_, _ *host, f *wire.Frame) bool {
			if slices.ContainsFunc(f.Replies, func(r wire.Reply) bool { return r.Status == wire.Busy }) {
				refused++
			}
			return false
		})
		var write func(resp.Value, error)
		write = func(resp.Value, error) {
			if writes++; s.now > end {
				writing--
			} else {
				s.sendWrite(s.shard, 0, [][]string{numbered("HSETEX {t}h PX 1 FIELDS 45", 45, fmt.Sprint(writes, ":#"), "v")}, write)
			}
		}
		s.mustRun("HSET", "{t}h", "stays", "v")
		s.workTime = 10 * time.Millisecond
		defer func() { s.workTime = 0 }()
		for range writing {
			write(resp.Value{}, nil)
		}
		if s.await(time.Minute, func() bool { return writing == 0 }); refused > 0 || writes < 100 {
			t.Errorf("%d refusals among %d writes", refused, writes)
		}
	})
}

func TestDeletionsThatReadsKeepPassingReachTheDisk(t *testing.T) {
	onOneShard(t, func(s *stage) {
		s.mustRun(numbered("SADD {t}set", 2000, "#")...)
		s.mustRun(numbered("SREM {t}set", 1700, "#")...)
		s.mustRun(numbered("SREM {t}set", 1900, "#")...)
		onDisk := func() bool { return s.lead.image.rows.bytes(s.owners.Span(s.shard)) == s.storedBytes(s.lead, s.shard) }
		if s.pass(time.Second); onDisk() {
			t.Fatal("the last deletions were checkpointed unread")
		}
		for range 10 {
			s.mustRun("SMEMBERS", "{t}set")
		}
		if s.pass(time.Second); !onDisk() {
			t.Error("the deletions stay in memory")
		}
	})
}

func TestADeletedCollectionIsFreedWithoutAWalkOverTheKeys(t *testing.T) {
	for _, crash := range []bool{false, true} {
		t.Run(fmt.Sprint("its leader crashes: ", crash), func(t *testing.T) {
			onOneShard(t, func(s *stage) {
				s.addKeys()
				before := s.storedBytes(s.lead, s.shard)
				s.deleteLargeSet(0, 5000, crash)
				s.pass(4 * time.Second)
				if left := s.storedBytes(s.followers[0], s.shard) - before; left > 0 {
					t.Errorf("%d bytes are left", left)
				}
			})
		})
	}
}

func TestAFullMachineTakesATrimAndThenHasRoom(t *testing.T) {
	onOneShard(t, func(s *stage) {
		s.addKeys()
		s.mustRun(numbered("RPUSH {t}queue", 1000, strings.Repeat("j", 400))...)
		stored := s.storedBytes(s.lead, s.shard)
		for _, m := range s.running() {
			m.facts.Capacity = stored
			s.restartNow(m)
			s.pass(time.Second)
		}
		if _, err := s.grow(); err == nil || !slices.ContainsFunc(s.running(), func(m *machine) bool { return m.node.Self().Full }) {
			t.Fatal("no machine is full")
		}
		s.mustRun("LTRIM", "{t}queue", "0", "99")
		s.mustGrow("writes stay refused after a trim", 3*time.Second)
	})
}

func TestFrequentElectionsKeepNoKeyFromTheSweep(t *testing.T) {
	onOneShard(t, func(s *stage) {
		s.addKeys()
		before := s.storedBytes(s.lead, s.shard)
		for i := range 50 {
			s.mustRun("SET", fmt.Sprint("brief", i), "v", "PX", "2000")
		}
		added := s.storedBytes(s.lead, s.shard) - before
		for i := range 15 {
			s.moveLeader(s.followers[i%len(s.followers)])
			s.pass(4 * time.Second)
		}
		if left := s.storedBytes(s.leader(s.shard), s.shard) - before; left > added/3 {
			t.Errorf("%d of %d expired bytes are left", left, added)
		}
	})
}

func TestFrequentElectionsKeepNoKeyOfALargeTagFromTheSweep(t *testing.T) {
	onOneShard(t, func(s *stage) {
		s.mustRun(numbered("MSET", 15_000, "{t}key#", "")...)
		s.pass(10 * time.Second)
		s.mustRun("SET", "{t}last", "v", "PX", "2000")
		for i := range 15 {
			s.moveLeader(s.followers[i%len(s.followers)])
			s.pass(4 * time.Second)
		}
		s.leader(s.shard).replicas[s.shard].replica.Rows().Scan(s.owners.Span(s.shard), func(key, _ []byte) bool {
			if strings.HasSuffix(string(key), "{t}last") {
				t.Error("the expired key is left")
			}
			return true
		})
	})
}

func TestAnIdleLeaderSweepsNothing(t *testing.T) {
	onOneShard(t, func(s *stage) {
		s.mustRun("SET", "{t}later", "v", "EX", "3600")
		s.mustRun("SET", "{t}soon", "v", "PX", "1")
		s.pass(15 * time.Second)
		const jobs = "state: evaluation by a worker"
		before, applied := s.reached[jobs], s.furthestApplied()
		if s.pass(20 * time.Second); s.reached[jobs] != before || s.furthestApplied() != applied {
			t.Errorf("%d jobs and %d entries", s.reached[jobs]-before, s.furthestApplied()-applied)
		}
	})
}

func TestClaimsThatFollowEachOtherLeaveTheSweepItsTurn(t *testing.T) {
	costly(t)
	onOneShard(t, func(s *stage) {
		wide := numbered("MSET", 2500, "{t}#", "v")
		s.mustRun(wide...)
		stopped, sent, saved := false, 0, 0
		var write func(resp.Value, error)
		write = func(_ resp.Value, err error) {
			if err == nil {
				saved++
			}
			if sent++; !stopped {
				s.sendWrite(s.shard, 0, [][]string{append([]string{"MSET", fmt.Sprint("{t}first", sent%16), "v"}, wide[1:]...)}, write)
			}
		}
		var spoil func(resp.Value, error)
		spoil = func(resp.Value, error) {
			if !stopped {
				s.sendWrite(s.shard, 0, [][]string{{"SET", "{t}7", "w"}}, spoil)
			}
		}
		s.workTime = 100 * time.Millisecond
		spoil(resp.Value{}, nil)
		for range 4 {
			write(resp.Value{}, router.ErrNotApplied)
		}
		s.pass(2 * time.Second)
		before := s.storedBytes(s.lead, s.shard)
		s.mustRun("SET", "brief", strings.Repeat("v", 10_000), "PX", "1")
		s.pass(20 * time.Second)
		if left := s.storedBytes(s.lead, s.shard) - before; left > 5000 || saved < 50 {
			t.Errorf("%d expired bytes are left after %d writes", left, saved)
		}
		stopped, s.workTime = true, 0
		s.pass(2 * hold)
	})
}

func TestOneChurnFollowsAnotherOfAnotherType(t *testing.T) {
	onOneShard(t, func(s *stage) {
		s.churn(churns()["a trimmed list"], 0)
		s.await(5*time.Second, func() bool { return s.leader(s.shard) != nil })
		s.churn(churns()["expiring fields"], 0)
	})
}
