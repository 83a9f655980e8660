package detsim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func inCalmDepot(t *testing.T, shards int, play func(*depot)) {
	t.Parallel()
	s := &depot{world: newWorld(1, traced()), fronts: map[*process]*front{}}
	s.judged(t, func() {
		s.setup = s.drawSetup()
		s.setup.profile, s.setup.clients, s.setup.shards, s.quiet = mixed, 0, shards, true
		s.found()
		s.startTraffic()
		play(s)
	})
}

// listen returns a subscriber's connection, which may be closed.
func (s *depot) listen(command string, hear func(resp.Value)) *socket {
	s.ask("ping")
	s.traffic.clock++
	c := s.fronts[s.gateways[0].process].dial(s.traffic.clock, hear)
	c.send(strings.Fields(command))
	s.pass(2 * time.Second)
	return c
}

// repeat has a script make so many calls, for i from one.
func (s *depot) repeat(times int, call, key string) {
	s.ask(fmt.Sprintf("eval for--[[]]i=1,(%d)do--[[]]redis.call(%s)end 1 %s", times, call, key))
}

func TestDroppedEventsCloseTheirSubscribers(t *testing.T) {
	inCalmDepot(t, 1, func(s *depot) {
		s.turnEventsOn()
		for range 2 {
			events, news := s.listen("psubscribe __key*", func(resp.Value) {}), s.listen("psubscribe news*", func(resp.Value) {})
			s.repeat(300, "'set',KEYS[1],i", strings.Repeat("k", command.MaxKeyBytes))
			if !s.await(time.Minute, events.broken) || news.broken() {
				fail("a subscriber misses events in silence, or another is closed", "%t, %t", events.broken(), news.broken())
			}
		}
	})
}

// awaitExpiries requires so many events from now on, soon after their keys' time.
func (s *depot) awaitExpiries(keys int, cause func() (due time.Duration)) {
	heard := 0
	s.listen("psubscribe __keyspace@0__:*", func(v resp.Value) {
		if string(v.Items[len(v.Items)-1].Text) == "expired" {
			heard++
		}
	})
	if s.pass(cause() + 400*time.Millisecond - s.now); heard != keys {
		fail("expiries are told of late", "%d of %d have come", heard, keys)
	}
}

func TestLifetimesFromBeforeTheSettingHaveTimelyEvents(t *testing.T) {
	inCalmDepot(t, 1, func(s *depot) {
		for tag := range 10 {
			s.repeat(2000, "'set',KEYS[1]..i,1,'ex',9999", fmt.Sprintf("{%d}", tag))
		}
		s.ask("set kept v px 12000;set renewed v px 11000")
		due := s.now + 12*time.Second
		s.turnEventsOn()
		s.awaitExpiries(2, func() time.Duration {
			s.ask(fmt.Sprint("pexpire renewed ", (due - s.now).Milliseconds()))
			return due
		})
	})
}

func TestExpiriesDoNotWaitForADeletion(t *testing.T) {
	inCalmDepot(t, 1, func(s *depot) {
		s.turnEventsOn()
		for n := range 40 {
			s.repeat(2000, fmt.Sprintf("'sadd',KEYS[1],'%d:'..i", n), "large")
		}
		s.awaitExpiries(1, func() time.Duration {
			s.ask("multi;del large;set order v px 100;exec")
			return s.now + 100*time.Millisecond
		})
	})
}

func TestExpiriesOfManyShardsDoNotQueue(t *testing.T) {
	const keys = 500
	inCalmDepot(t, 600, func(s *depot) {
		s.turnEventsOn()
		s.awaitExpiries(keys, func() time.Duration {
			due := s.now + 30*time.Second
			for n := range keys {
				s.ask(fmt.Sprintf("set %d v px %d", n, (due - s.now).Milliseconds()))
			}
			return due
		})
	})
}
