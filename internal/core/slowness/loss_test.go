package slowness

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// counted returns a machine whose connections have carried the same in every interval of a second.
func counted(links ...wire.Packets) *cell {
	c := newCell()
	for range lagFigures {
		c.Advance(c.lag.until)
		c.CountPackets(func() []wire.Packets { return links })
		c.endInterval()
	}
	return c
}

func TestLossesAreComparedWithThoseOfANeighbourToOtherMachines(t *testing.T) {
	const asker, other cluster.NodeID = 2, 3
	lossy := func(peer cluster.NodeID) wire.Packets { return wire.Packets{Peer: peer, Sent: 20, Lost: 1} }
	clean := func(peer cluster.NodeID) wire.Packets { return wire.Packets{Peer: peer, Sent: 20} }
	own := counted(lossy(4), lossy(5), lossy(6), lossy(7), lossy(8)).Lag()
	for name, c := range map[string]struct {
		neighbour []wire.Packets
		standsOut bool
	}{
		"it loses as much, and talks to one machine": {[]wire.Packets{{Peer: other, Sent: 100, Lost: 5}}, false},
		"it loses packets only with the asker":       {[]wire.Packets{{Peer: asker, Sent: 100, Lost: 5}, clean(other), clean(4)}, true},
		"it talks only to the asker":                 {[]wire.Packets{{Peer: asker, Sent: 100, Lost: 5}}, false},
	} {
		usual := counted(c.neighbour...).lagFor(asker)
		if got := losesMore(comparableWith(own, usual), usual); got != c.standsOut {
			t.Errorf("%s: %+v stands out from %+v: %t", name, own, usual, got)
		}
	}
}

// The neighbours in its zone are nearest, and so answer first.
func TestLossesAreNotJudgedBeforeMostNeighboursHaveAnswered(t *testing.T) {
	var links []wire.Packets
	for peer := cluster.NodeID(2); peer <= 8; peer++ {
		links = append(links, wire.Packets{Peer: peer, Sent: 20, Lost: 1})
	}
	for lost, wantSlow := range map[int64]bool{50: false, 0: true} {
		c := counted(links...)
		for peer := cluster.NodeID(3); peer <= 8; peer++ {
			c.roster.Get(peer).Zone = "elsewhere"
		}
		c.judge()
		for i, p := range c.nearest() {
			c.OnPong(p.ID, &wire.Pong{Sent: c.now, Lag: &wire.Lag{Sent: 1000, Lost: lost}})
			if c.self.Slow && (i < 2 || !wantSlow) {
				t.Fatalf("it is slow after %d answers of %d lost in 1000", i+1, lost)
			}
		}
		if c.self.Slow != wantSlow {
			t.Errorf("it is not slow beside neighbours that lose nothing")
		}
	}
}
