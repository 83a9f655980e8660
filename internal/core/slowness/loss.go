package slowness

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Lost packets delay too few frames to be timed, so a node asks its kernel how many there were.

const (
	// lossWindow is the time over which packets are counted.
	lossWindow = time.Second
	// A machine stands out with leastLost packets, if that is one in lossShare, and lossFactor
	// times its neighbours' share even had they lost lossLuck more.
	leastLost, lossShare = 10, 200
	lossFactor, lossLuck = 3, 4
)

// packets is the counts within lossWindow, oldest first.
type packets []packetCount

type packetCount struct {
	at    time.Duration
	links []wire.Packets
}

func (c packetCount) lossy() bool {
	return slices.ContainsFunc(c.links, func(link wire.Packets) bool { return link.Lost > 0 })
}

// CountPackets calls count at the end of each interval, for what each connection has carried since.
func (j *Judge) CountPackets(count func() []wire.Packets) {
	l := &j.lag
	if j.now < l.until {
		return
	}
	l.packets = slices.DeleteFunc(l.packets, func(c packetCount) bool { return j.now-c.at >= lossWindow })
	l.packets = append(l.packets, packetCount{j.now, count()})
}

// sinceFirstLoss leaves out the packets from before a trouble began, which would make it look slighter.
func (s packets) sinceFirstLoss() packets {
	return s[max(slices.IndexFunc(s, packetCount.lossy), 0):]
}

// ownFault leaves out the losses to the worst peer, which may be that peer's fault. So it errs on the low side.
func (s packets) ownFault() (sent, lost int64) {
	byPeer, worst := map[cluster.NodeID]int64{}, int64(0)
	for _, c := range s {
		for _, link := range c.links {
			if sent += link.Sent; link.Lost > 0 {
				byPeer[link.Peer] += link.Lost
				lost, worst = lost+link.Lost, max(worst, byPeer[link.Peer])
			}
		}
	}
	return sent, lost - worst
}

// apartFrom counts what says nothing about one peer. Unlike ownFault it does not choose by the
// losses: a machine that talks mostly to one other would seem to lose none.
func (s packets) apartFrom(peer cluster.NodeID) (sent, lost int64) {
	for _, c := range s {
		for _, link := range c.links {
			if link.Peer != peer {
				sent, lost = sent+link.Sent, lost+link.Lost
			}
		}
	}
	return sent, lost
}

func (s packets) lossyIntervals() (n int) {
	for _, c := range s {
		if c.lossy() {
			n++
		}
	}
	return n
}

// losesMore compares shares of packets. Without the neighbours' counts it goes by the machine's own.
func losesMore(own, usual wire.Lag) bool {
	return own.Lost >= max(leastLost, own.Sent/lossShare) &&
		(usual.Sent == 0 || own.Lost*usual.Sent >= lossFactor*(usual.Lost+lossLuck)*own.Sent)
}
