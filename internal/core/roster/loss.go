package roster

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
	at   time.Duration
	sent int64
	// lossy is the connections that lost any.
	lossy []wire.Packets
}

// CountPackets calls count at the end of each interval, for what each connection has carried since.
func (r *Roster) CountPackets(count func() []wire.Packets) {
	l := &r.lag
	if r.now < l.until {
		return
	}
	c := packetCount{at: r.now}
	for _, link := range count() {
		if c.sent += link.Sent; link.Lost > 0 {
			c.lossy = append(c.lossy, link)
		}
	}
	l.packets = append(slices.DeleteFunc(l.packets, func(c packetCount) bool { return r.now-c.at >= lossWindow }), c)
}

// sinceFirstLoss leaves out the packets from before a trouble began, which would make it look slighter.
func (s packets) sinceFirstLoss() packets {
	return s[max(slices.IndexFunc(s, func(c packetCount) bool { return len(c.lossy) > 0 }), 0):]
}

// total leaves out the losses to the worst peer, which may be that peer's fault.
func (s packets) total() (sent, lost int64) {
	byPeer, worst := map[cluster.NodeID]int64{}, int64(0)
	for _, c := range s {
		sent += c.sent
		for _, link := range c.lossy {
			byPeer[link.Peer] += link.Lost
			lost, worst = lost+link.Lost, max(worst, byPeer[link.Peer])
		}
	}
	return sent, lost - worst
}

func (s packets) lossyIntervals() (n int) {
	for _, c := range s {
		n += min(len(c.lossy), 1)
	}
	return n
}

// losesMore compares shares of packets. Without the neighbours' counts it goes by the machine's own.
func losesMore(own, usual wire.Lag) bool {
	return own.Lost >= max(leastLost, own.Sent/lossShare) &&
		(usual.Sent == 0 || own.Lost*usual.Sent >= lossFactor*(usual.Lost+lossLuck)*own.Sent)
}
