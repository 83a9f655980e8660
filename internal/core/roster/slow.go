package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A machine is slow when its lag stands out from that of its neighbours, the next few in its
// zone. It finds that out itself, since only it sees all its links, and says so in its record.
// So the whole cell has one opinion, and a slow machine cannot blame the others. What slows a
// zone or a cell slows the neighbours too, and then nothing is said.

const (
	neighbours = 5
	// A machine goes by its fourth worst figure, which one pause cannot reach. Its neighbours
	// give their second worst, or the worst of their last four, so that a trouble which all
	// share shows in theirs first.
	ownRank, neighbourRank = 4, 2
	// A figure stands out at lagFactor times the neighbours' median, plus the part's margin.
	lagFactor = 2
	// opinionFor is how long a neighbour's figures are used.
	opinionFor = time.Second
	// maxFruitless is how many intervals it asks for figures that do not come.
	maxFruitless = 3 * lagFigures
	// Asking can cost hundreds of pings. So a machine that has had a bad figure within
	// spikeMemory takes them for noise, and asks only after three in quick succession.
	spikeMemory = time.Minute
	// While it is measured, a machine makes work for itself unless each probeGap has some
	// for its disk, and enoughTrips. With less it would miss what a busy neighbour feels.
	probeGap    = 10 * time.Millisecond
	enoughTrips = 8

	// A machine with busyFactor times the traffic of its second busiest neighbour, and
	// busyRate bytes a second, is not slow but busy. Its hot shard would only do the same to the next.
	busyFactor, busyRate = 3, 512 << 10
	// At most one machine in slowShare is slow, or one in a smaller cell.
	slowShare = 8

	// A machine stays slow until it has not stood out for leastHold. That doubles with each
	// relapse within relapseMemory, up to mostHold.
	leastHold, mostHold = 10 * time.Second, 10 * time.Minute
	relapseMemory       = time.Hour
	// longSlowAfter is how long a machine may stand out and keep its replicas.
	longSlowAfter = time.Minute
)

var margins = [parts]time.Duration{network: 8 * time.Millisecond, disk: 25 * time.Millisecond}

// opinion is a neighbour's figures, in answer to the ping that was sent at a time.
type opinion struct {
	wire.Lag
	sent, arrived time.Duration
}

// slowness is a node's judgement of itself.
type slowness struct {
	// suspected is since when its figures have stood out, or zero. Only opinions that
	// were asked for since then can make it slow.
	suspected time.Duration
	// since is when it became slow, and seen when it last stood out.
	since, seen time.Duration
	hold        time.Duration
	// usual is the neighbours' figures, as last known.
	usual wire.Lag
	// asked is when a neighbour last wanted its figures.
	asked time.Duration
	// measuring means that this interval's figures are wanted, even if the machine is idle.
	measuring bool
	nextProbe time.Duration
	// bad is when its last two bad figures were taken, the later first. Until eagerUntil, one is reason to ask.
	bad        [2]time.Duration
	eagerUntil time.Duration
	// fruitless counts the comparisons in a row for which the neighbours had no round trip to give.
	fruitless int
	// distant is when several machines, in any zone, were last kept waiting.
	distant time.Duration
	// due is when it last asked to be ticked, or zero.
	due time.Duration
}

// tickSlowness ends an interval if it is over, and returns when to call it next.
func (r *Roster) tickSlowness() time.Duration {
	if r.now >= r.lag.until {
		r.judge()
	}
	if r.slowness.measuring {
		if r.now >= r.slowness.nextProbe {
			r.probe()
		}
		return min(r.lag.until, r.slowness.nextProbe)
	}
	if r.lag.watchful {
		return r.lag.until
	}
	return r.nextWatch
}

func (r *Roster) judge() {
	s := &r.slowness
	latest, several := r.endInterval()
	zoneHeard := latest.Network != 0
	fresh := r.usualLag(0)
	s.usual = wire.Lag{Network: cmp.Or(fresh.Network, s.usual.Network), Disk: cmp.Or(fresh.Disk, s.usual.Disk), Rate: fresh.Rate, Sent: fresh.Sent, Lost: fresh.Lost}
	if r.self.Slow {
		r.reviewSlowness()
	} else {
		// What was usual in a trouble that has passed must not hide the next.
		if fresh.Network == 0 && latest.Network > 0 {
			s.usual.Network = min(s.usual.Network, lagFactor*latest.Network)
		}
		if fresh.Disk == 0 && latest.Disk > 0 {
			s.usual.Disk = min(s.usual.Disk, lagFactor*latest.Disk)
		}
	}
	if !standsOut(r.Lag(), s.usual) {
		s.suspected = 0
	} else if s.suspected == 0 {
		s.suspected = r.now
	}
	// A starved node with little traffic hears its answers while it still runs, so a late timer is a sign too.
	if s.due != 0 {
		latest.Network = max(latest.Network, r.now-s.due)
	}
	late := s.suspected != 0
	if standsOut(latest, s.usual) {
		if s.bad[0] == 0 || r.now-s.bad[0] > spikeMemory {
			s.eagerUntil = r.now + lagFigures*lagInterval
		}
		late = late || r.now < s.eagerUntil || r.now-s.bad[1] < ownRank*lagInterval
		s.bad = [2]time.Duration{r.now, s.bad[0]}
	}
	// Few frames stay in the zone, so lost packets show in the others first. A lasting distance asks only once.
	distant := standsOut(wire.Lag{Network: several, Rate: latest.Rate}, s.usual)
	if distant {
		if s.distant == 0 || r.now-s.distant > spikeMemory {
			s.eagerUntil = r.now + lagFigures*lagInterval
		}
		late, s.distant = late || r.now < s.eagerUntil, r.now
	}
	compare := (late && !r.self.Slow) || (r.self.Slow && fresh.Rate == 0)
	if !compare || fresh.Network != 0 || r.self.Slow {
		s.fruitless = 0
	}
	s.measuring = r.self.Slow || (s.asked != 0 && r.now-s.asked < 3*lagInterval)
	if !compare && (zoneHeard || !distant) {
		return
	}
	// A machine that is alone in its zone cannot be told from a slow zone.
	if nearest := r.nearest(); len(nearest) > 0 && nearest[0].Zone == r.self.Zone && r.hasRoomForSlow() {
		s.measuring, r.lag.watchful = s.measuring || compare, true
		// Neighbours that are alone in their zones never have one. Its own must then pass for usual, or it would ask for ever.
		if s.fruitless++; s.fruitless > maxFruitless {
			s.usual.Network = max(s.usual.Network, r.Lag().Network)
		}
		for _, p := range nearest {
			r.out.Control(p.Contact(), &wire.Ping{Sent: r.now, Compare: compare})
		}
	}
}

// probe makes frames for a machine that has too few.
func (r *Roster) probe() {
	if r.lag.sinceProbe < enoughTrips {
		for _, p := range r.nearest() {
			r.out.Control(p.Contact(), &wire.Ping{Sent: r.now})
		}
	}
	r.lag.sinceProbe, r.slowness.nextProbe = 0, r.now+r.about(probeGap)
}

// WantsDiskProbe reports whether the node should time an empty write to its log.
func (r *Roster) WantsDiskProbe() bool {
	return r.slowness.measuring && r.now-r.lag.diskBusy >= probeGap
}

// nearest returns the neighbours, and then others if the zone has too few.
func (r *Roster) nearest() []*Peer {
	at, list := slices.Index(r.peers, r.self), make([]*Peer, 0, neighbours)
	for _, home := range []bool{true, false} {
		for i := 1; i < len(r.peers) && len(list) < neighbours; i++ {
			if p := r.peers[(at+i)%len(r.peers)]; !p.Silent() && (p.Zone == r.self.Zone) == home {
				list = append(list, p)
			}
		}
	}
	return list
}

// usualLag returns what the opinions that were asked for since a time make usual. One or two
// in the zone may be low by chance, so those from outside can raise that, but not lower it.
func (r *Roster) usualLag(since time.Duration) wire.Lag {
	nearest := r.nearest()
	all := r.medianLag(nearest, since)
	home := r.medianLag(slices.DeleteFunc(nearest, func(p *Peer) bool { return p.Zone != r.self.Zone }), since)
	raise := func(home, all time.Duration) time.Duration {
		if home == 0 || all == 0 {
			return 0
		}
		return max(home, all)
	}
	return wire.Lag{Network: raise(home.Network, all.Network), Disk: raise(home.Disk, all.Disk), Rate: all.Rate, Sent: home.Sent, Lost: home.Lost}
}

func (r *Roster) medianLag(peers []*Peer, since time.Duration) wire.Lag {
	var networks, disks []time.Duration
	var rates []int64
	var sent, lost int64
	for _, p := range peers {
		if o := &p.opinion; o.arrived != 0 && o.sent >= since && r.now-o.arrived <= opinionFor {
			networks, disks, rates = append(networks, o.Network), append(disks, o.Disk), append(rates, o.Rate)
			sent, lost = sent+o.Sent, lost+o.Lost
		}
	}
	lag := wire.Lag{Network: median(networks, len(peers)), Disk: median(disks, len(peers))}
	if slices.Sort(rates); 2*len(rates) > len(peers) {
		// Several may be idle for want of replicas, and one may share a hot shard.
		lag.Rate, lag.Sent, lag.Lost = rates[max(len(rates)-2, 0)], sent, lost
	}
	return lag
}

// median leaves out zeros, and takes the greater of two. It is zero unless most of those asked gave a value.
func median(values []time.Duration, asked int) time.Duration {
	if values = slices.DeleteFunc(values, func(v time.Duration) bool { return v <= 0 }); 2*len(values) <= asked {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func standsOut(own, usual wire.Lag) bool {
	if usual.Rate > 0 && own.Rate > max(busyFactor*usual.Rate, busyRate) {
		return false
	}
	return own.Network >= lagFactor*usual.Network+margins[network] || own.Disk >= lagFactor*usual.Disk+margins[disk] || losesMore(own, usual)
}

// onOpinion takes a neighbour's figures, which may settle a suspicion.
func (r *Roster) onOpinion(p *Peer, pong *wire.Pong) {
	s := &r.slowness
	if pong.Sent > p.opinion.sent {
		p.opinion = opinion{*pong.Lag, pong.Sent, r.now}
	}
	if s.suspected == 0 || r.self.Slow || !r.hasRoomForSlow() {
		return
	}
	usual := r.usualLag(s.suspected)
	own := comparableWith(r.Lag(), usual)
	// Lost packets hit at random, so one neighbour with the same trouble is a reason to let the others measure for longer.
	shared := func(p *Peer) bool { return p.opinion.sent >= s.suspected && lagFactor*p.opinion.Network > own.Network }
	if r.now-s.suspected < lagFigures*lagInterval && slices.ContainsFunc(r.nearest(), shared) {
		own.Network = 0
	}
	if !standsOut(own, usual) {
		return
	}
	if s.hold = min(2*s.hold, mostHold); s.hold == 0 || r.now-s.seen > relapseMemory {
		s.hold = leastHold
	}
	s.since, s.seen, s.usual = r.now, r.now, usual
	r.announceSlow(true, false)
}

// comparableWith leaves out the parts that the neighbours have no figure for.
func comparableWith(own, usual wire.Lag) wire.Lag {
	if usual.Network == 0 {
		own.Network = 0
	}
	if usual.Disk == 0 {
		own.Disk = 0
	}
	if usual.Sent == 0 {
		own.Lost = 0
	}
	return own
}

// reviewSlowness decides whether a slow machine has recovered, or must give up its replicas.
func (r *Roster) reviewSlowness() {
	s := &r.slowness
	if standsOut(comparableWith(r.Lag(), s.usual), s.usual) {
		s.seen = r.now
	}
	switch {
	case r.now-s.seen >= s.hold || !r.hasRoomForSlow():
		r.announceSlow(false, false)
	case s.seen-s.since >= longSlowAfter && !r.self.LongSlow:
		r.announceSlow(true, true)
	}
}

// hasRoomForSlow reports whether this machine may be slow. Of too many that said so at
// once, those with the lowest ids stay so.
func (r *Roster) hasRoomForSlow() bool {
	answering, ahead := 0, 0
	for _, p := range r.peers {
		if !p.Silent() {
			if answering++; p.Slow && (!r.self.Slow || p.ID < r.self.ID) {
				ahead++
			}
		}
	}
	return ahead < max(answering/slowShare, 1)
}

func (r *Roster) announceSlow(slow, long bool) {
	r.Announce(func(m *cluster.Machine) { m.Slow, m.LongSlow = slow, long })
}

// UsualLag returns the neighbours' figures that a slow machine is compared with.
func (r *Roster) UsualLag() wire.Lag { return r.slowness.usual }
