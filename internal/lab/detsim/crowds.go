package detsim

import (
	"slices"
	"time"
)

const (
	merged       = "hazard: pipelines of several connections go as one transaction"
	crowdClients = 6
)

// crowdOneGateway has many connections of one gateway send pipelines of writes to the same keys, so that it
// merges them. Some close at any moment, another gateway reads meanwhile, and a leader or the gateway may stop.
func (s *stage) crowdOneGateway() {
	s.rest()
	s.awaitGateway(s.near)
	usual, end := len(s.cross.clients), s.now+min(40*s.roundTrip(), 2*time.Second)
	for i := range crowdClients {
		c := &pipeliner{gateway: s.near, impatient: i < 2}
		s.cross.clients = append(s.cross.clients, c)
		s.keepCrowding(c, end)
	}
	s.pass(s.between(0, end-s.now))
	pick(s.world, func() {}, func() {}, func() { s.restart(s.lead) }, func() { s.pauseHost(&s.near.host) }, func() { s.bootGateway(s.near) })()
	for ; s.now < end; s.pass(s.roundTrip()) {
		s.readGroup(s.clientOf(s.far), s.currentGroup())
	}
	s.stopFaults()
	s.awaitAnswers()
	s.cross.clients = s.cross.clients[:usual]
	counts := s.near.coordinator.Counts()
	s.reachedIf(counts.Carried > counts.Trains, merged)
}

func (w *world) keepCrowding(c *pipeliner, end time.Duration) {
	if w.now >= end || !c.listens() {
		return
	}
	g := w.currentGroup()
	var calls []*crossCall
	for len(calls) < 4 {
		// A command that is computed would end the batch.
		if write := w.drawCrossWrite(g); !slices.Contains([]string{"RENAME", "COPY", "LMOVE", "MSETNX"}, write[0]) {
			calls = append(calls, callOf(alone, write))
		}
	}
	w.mayGiveUp(w.send(c, g, func() { w.after(0, func() { w.keepCrowding(c, end) }) }, calls...))
}
