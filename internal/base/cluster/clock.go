package cluster

import (
	"math"
	"slices"
	"time"
)

// Bounds on clocks, in milliseconds.
const (
	// clockSlack is how far two times may differ and both be right.
	clockSlack Millis = 50
	// longestStep is more than lies between two steps of a node that runs.
	longestStep Millis = 1000
	// steerEvery is the time in which the clock is steered by a millisecond. That is 500 ppm, several times an oscillator's error.
	steerEvery Millis = 2000
	// The peers are asked once the wall clock has parted from the running time by over mostDrift. A single step of steering is mostSteered.
	mostDrift, mostSteered Millis = 2, 10
	// anchorSlack is how far a stored Anchor may drift.
	anchorSlack Millis = 20
	// unbounded is beyond any difference of two times.
	unbounded Millis = math.MaxInt64 / 4
)

// Clock keeps a cell's running time on one of its nodes. Lifetimes, deadlines and the log go by that time.
// It begins at the date of the cell's founding, and from then on no wall clock can do more than steer it.
//
// It runs by the machine's uptime, and Reckon compares it with the peers'. Once it is sure, it moves up only to a time that most
// of the machines in touch have reached, and back if half of them cannot have reached its own. So no minority moves it for the cell.
//
// A gap in the node's running, such as a pause or a restart, looks just like a leap of its counter. So a gap is left
// out, and the node is unsure, until others bear it out: two that ran through it, or else most of those that answer.
//
// The date is the running time plus a lead, which only a majority of the cell's wall clocks changes.
// While those are right, steering keeps the lead as it is, so a date that was stored comes back the same.
type Clock struct {
	// uptime and wall are as of the last Advance.
	uptime, wall Millis
	// time has surely come. It is zero until the node has any.
	time, lead Millis
	// gap is what this machine has counted since, and missed what it may have failed to count. Both are zero while it is sure.
	gap, missed Millis
	sure        bool
	// pooled is as in Reading.
	pooled bool
	// dated means that it has heard a majority of the cell's wall clocks.
	dated bool
	// broken is when its last gap ended, and mono is the last Advance, on the monotonic clock.
	broken, mono time.Duration
	// steered is the uptime up to which it has been, and apart the wall clock less the time after the last Reckon.
	steered, apart Millis
}

// Anchor is what a node stores of its clock, to tell at its next start how long it was down.
type Anchor struct {
	Boot uint64
	// Origin is the running time less the uptime of that boot.
	Origin, Lead Millis
}

// Reading is what a node tells another of its clock.
type Reading struct {
	// Time has surely come. Count has the sender's gap in it too, or is zero if it cannot tell how long that was.
	Time, Count Millis
	Sure        bool
	// Pooled means that a Time with no Count is the latest in the logs of most of the sender's cell.
	Pooled bool `cbor:",omitempty"`
	// Wall is zero from a node that has no running time, but goes by the wall clocks as it always has.
	Wall, Lead Millis
}

// Move puts it on the scale of a Clock that is so far ahead.
func (r *Reading) Move(by Millis) {
	if r.Lead -= by; r.Time != 0 {
		r.Time += by
	}
	if r.Count != 0 {
		r.Count += by
	}
}

// Answer is a Reading as it was received.
type Answer struct {
	Reading
	From NodeID
	// Abroad means that the peer is of another cell, which shares shards with this one.
	Abroad bool
	// The peer read its clock between these two moments.
	Asked, Heard time.Duration
}

// NewClock returns the clock of a node that has no time yet.
func NewClock(now Now) Clock {
	return Clock{uptime: now.uptime(), wall: now.Wall, missed: unbounded, steered: now.uptime()}
}

// Resume goes on from the last time in a node's log. The anchor is nil if none was stored, as by an earlier release, whose log is in dates.
func (c *Clock) Resume(logged Millis, anchor *Anchor, kernel Kernel) {
	var count Millis
	switch {
	case anchor == nil && logged == 0:
		return
	case anchor == nil:
		count = c.wall
	case kernel.Boot != 0 && anchor.Boot == kernel.Boot:
		count = anchor.Origin + c.uptime
	case kernel.Synchronized:
		count = c.wall - max(anchor.Lead, 0) // a negative lead may be from clocks that were behind
	}
	if c.time = logged; anchor != nil {
		c.lead = anchor.Lead
	}
	if count != 0 {
		c.gap, c.missed = max(count-logged, 0), 0
	}
}

// Anchor returns what to store, and whether that differs from what is stored. While the node is unsure it does not.
func (c *Clock) Anchor(stored *Anchor, kernel Kernel) (anchor *Anchor, differs bool) {
	origin := c.time - c.uptime
	if !c.sure || (stored != nil && stored.Boot == kernel.Boot && stored.Lead == c.lead && within(stored.Origin, origin, anchorSlack)) {
		return stored, false
	}
	return &Anchor{kernel.Boot, origin, c.lead}, true
}

func within(a, b, slack Millis) bool { return a-b <= slack && b-a <= slack }

// Advance runs the clock on, and reports whether something has happened that the peers should be asked about.
func (c *Clock) Advance(now Now) (disturbed bool) {
	step := now.uptime() - c.uptime
	stepOfWall := now.Wall - c.wall - step
	c.uptime, c.wall = now.uptime(), now.Wall
	leapt, stood := !within(step, 0, longestStep-1), stepOfWall > 2*clockSlack
	switch {
	case leapt:
		c.gap += max(step, 0)
	case c.time != 0:
		c.time += step
	default:
		c.gap += step
	}
	if stood { // as when a hypervisor has stopped the counter
		c.missed = min(c.missed+stepOfWall, unbounded)
	}
	if leapt || stood { // Mono may have stood too, and no question of the last step may pass for a later one
		c.sure, c.broken = false, max(now.Mono, c.mono+1)
	}
	c.mono = now.Mono
	return leapt || !within(stepOfWall, 0, clockSlack)
}

// Time returns a running time that has surely come, or zero if the node has none yet.
func (c *Clock) Time() Millis { return c.time }

// Lead returns how far the date is ahead of the running time.
func (c *Clock) Lead() Millis { return c.lead }

// Date returns the cell's date. Until a majority has borne the lead out, the machine's own clock is the better guess.
func (c *Clock) Date() Millis {
	if !c.dated || !c.sure {
		return c.wall
	}
	return c.time + c.lead
}

// Sure reports whether Time is the cell's. Otherwise it may trail by any amount.
func (c *Clock) Sure() bool { return c.sure }

// Differs reports whether a time that a peer has just sent is not ours. Its frame may only be late.
func (c *Clock) Differs(t Millis) bool { return !within(t, c.time, clockSlack) }

// Drifted reports whether the wall clock has parted from the running time since the last Reckon.
func (c *Clock) Drifted() bool { return !within(c.wall-c.time, c.apart, mostDrift) }

// Disputes reports whether a wall clock is far from the date.
func (c *Clock) Disputes(wall Millis) bool { return !within(wall, c.time+c.lead, longestStep) }

// Current reports whether an answer can be used: no gap lies between its question and now.
func (c *Clock) Current(a *Answer) bool { return a.Asked >= c.broken && a.Asked <= a.Heard }

// Reading returns what to tell a peer.
func (c *Clock) Reading() Reading {
	r := Reading{Time: c.time, Sure: c.sure, Pooled: c.pooled && !c.sure, Wall: c.wall, Lead: c.lead}
	if c.missed != unbounded {
		r.Count = c.time + c.gap
	}
	return r
}

// spans has what several clocks say at one moment, each between a low and a high bound.
type spans struct{ lows, highs []Millis }

func (s *spans) add(low, width Millis) {
	s.lows, s.highs = append(s.lows, low), append(s.highs, low+width)
}

// agreed returns the time that so many have surely reached, and the one that so many have surely not passed.
func (s *spans) agreed(quorum int) (reached, notPassed Millis) {
	slices.Sort(s.lows)
	slices.Sort(s.highs)
	return s.lows[len(s.lows)-quorum], s.highs[quorum-1]
}

func (s *spans) most() (reached, notPassed Millis) { return s.agreed(len(s.lows)/2 + 1) }

// bounds returns what to add to an answer's times for a low bound on them now, and how much higher they may be.
func (a *Answer) bounds(now Now) (age, width Millis) {
	return Millis(0).Add(now.Mono - a.Heard), Millis(2).Add(a.Heard - a.Asked)
}

// Reckon sets the clock by current answers, of which there must be two if two peers can be reached. Cell is how many machines
// have a say in the date, and inTouch how many are not silent. It reports whether any answers dispute the time or the date, so that the whole cell should be asked.
// If none of them has a time, a founder begins one, and any other node stays unsure.
func (c *Clock) Reckon(now Now, answers []Answer, cell, inTouch int, founder bool) (disputed bool) {
	var sure spans
	var leads []Millis
	var blur Millis
	was := *c
	for i := range answers {
		a := &answers[i]
		age, width := a.bounds(now)
		blur = max(blur, width)
		if a.Sure {
			sure.add(a.Time+age, width)
			if a.Wall != 0 {
				leads = append(leads, a.Lead)
			}
		}
	}
	switch {
	case c.sure:
		disputed = c.conform(now, answers, inTouch)
	case len(sure.lows) >= 2:
		c.follow(&sure)
	default:
		if c.time = max(c.time, c.countGap(now, answers, founder)); c.time == 0 {
			return false
		}
	}
	if slices.Sort(leads); !c.dated && len(leads) > 0 {
		c.lead = leads[(len(leads)-1)/2]
	}
	// A time that comes from peers is blurred by the whole round trip. A right wall clock says where in that it lies.
	// Otherwise a lifetime that this node began would end that much early on another, and the error would pass for a lead.
	if c.time == was.time+was.gap { // the machine's own count was borne out, and no round trip blurs that
		blur = min(blur, clockSlack)
	}
	if (!was.sure || c.time != was.time) && within(c.wall-c.lead, c.time, blur) {
		c.time = c.wall - c.lead
	}
	c.gap, c.missed, c.sure = 0, 0, true
	return c.reckonDate(now, answers, leads, cell) || disputed
}

// Pool is for a clock that waits, where no machine can tell how long it was down. It goes on from the latest time that any has logged.
func (c *Clock) Pool(now Now, answers []Answer) {
	if c.time != 0 {
		c.time, c.pooled = max(c.time, c.countGap(now, answers, false)), true
	}
}

// SpeaksForCell reports whether it is more than one machine's log, which may be far behind its cell's.
func (r *Reading) SpeaksForCell() bool { return r.Pooled || r.Count != 0 || r.Time == 0 }

// follow ends a gap by peers that are sure.
func (c *Clock) follow(peers *spans) {
	reached, _ := peers.agreed(2)
	if c.time+c.gap <= slices.Max(peers.highs) {
		c.time += c.gap
	}
	c.time = max(c.time, reached)
}

// conform keeps a clock that is sure to those of its peers, and reports whether most of those still differ.
// Small differences are left to steering: to take the higher side each time would speed the cell up.
func (c *Clock) conform(now Now, answers []Answer, inTouch int) (disputed bool) {
	var home, abroad spans
	home.add(c.time, 0)
	for i := range answers {
		a := &answers[i]
		if age, width := a.bounds(now); a.Sure && a.Abroad {
			abroad.add(a.Time+age, width)
		} else if a.Sure {
			home.add(a.Time+age, width)
		}
	}
	reached, notPassed := home.most()
	least, most := Millis(0), unbounded
	if n := len(home.lows); n > max(inTouch/2, 2) {
		least, most = home.lows[n-max(inTouch/2, 1)-1], home.highs[max(inTouch-1, 2)/2]
	} else if n > 2 { // no other can have reached it
		most = home.highs[n-2]
	}
	if len(abroad.lows) >= 2 { // the cell that is behind catches up
		ahead, _ := abroad.most()
		least, most = max(least, ahead), max(most, ahead)
	}
	if c.time < least-clockSlack {
		c.time = least
	} else if c.time > most+clockSlack {
		c.time = max(least, reached)
	}
	return len(home.lows) > 2 && (c.time < reached-clockSlack || c.time > notPassed+clockSlack)
}

// countGap returns the time for a node that has too few peers that are sure, as when all were down together.
func (c *Clock) countGap(now Now, answers []Answer, founder bool) (t Millis) {
	var counts, walls spans
	own, lead := c.Reading().Count, c.lead
	if walls.add(c.wall, 0); own != 0 {
		counts.add(own, 0)
	}
	for i := range answers {
		a := &answers[i]
		age, width := a.bounds(now)
		if a.Time != 0 { // one peer's word counts as far as one of our own clocks bears it out
			t = max(t, min(a.Time+age, c.time+c.gap+c.missed))
		}
		if a.Count != 0 {
			counts.add(a.Count+age, width)
			lead = a.Lead
		}
		if a.Wall != 0 {
			walls.add(a.Wall+age, width)
		}
	}
	date, _ := walls.most()
	switch {
	case len(counts.lows) > 1:
		reached, _ := counts.most()
		if t = max(t, reached); own <= counts.highs[(len(counts.highs)-1)/2] { // most may have reached it
			t = max(t, own)
		}
	case len(counts.lows) == 1 && len(walls.lows) > 1: // one machine's count, as far as most wall clocks bear it out
		t = max(t, min(counts.lows[0], date-lead))
	case founder && max(t, c.time) == 0:
		t = max(date, 1)
	}
	return t
}

// Match takes a peer's lead if it is next to ours and nearer to zero, so that the whole cell comes to the very same.
func (c *Clock) Match(lead Millis) {
	if within(lead, c.lead, clockSlack) && max(lead, -lead) < max(c.lead, -c.lead) {
		c.lead = lead
	}
}

func middle(times []Millis) Millis { return slices.Sorted(slices.Values(times))[len(times)/2] }

// reckonDate keeps the date to the wall clocks. Leads are the peers'.
func (c *Clock) reckonDate(now Now, answers []Answer, leads []Millis, cell int) (disputed bool) {
	var walls spans // each less our running time
	walls.add(c.wall-c.time, 0)
	apart := []Millis{c.wall - c.time} // each less its own machine's
	for i := range answers {
		if a := &answers[i]; a.Wall != 0 {
			age, width := a.bounds(now)
			walls.add(a.Wall+age-c.time, width)
			apart = append(apart, a.Wall-a.Time)
		}
	}
	holds := func(reached, notPassed Millis) bool {
		return c.lead >= reached-clockSlack && c.lead <= notPassed+clockSlack
	}
	if majority := cell/2 + 1; len(walls.lows) >= majority {
		c.dated = true
		// Several leads may suit the wall clocks. So a node takes the middle one of its cell's, if steering can make up for the rest.
		// That is judged by each machine's own two clocks, which look the same to every node.
		reached, notPassed := walls.agreed(majority)
		if common := middle(append(leads, c.lead)); within(common, middle(apart), 2*clockSlack) {
			c.lead = common
		} else if !holds(reached, notPassed) {
			c.lead = min(max(c.lead, reached), notPassed)
		}
	}
	for _, lead := range append(leads, 0) {
		c.Match(lead)
	}
	reached, notPassed := walls.most()
	most := max(c.uptime-c.steered, 0) / steerEvery
	if off := min(max(c.lead, reached), notPassed) - c.lead; within(off, 0, 2*clockSlack) {
		c.time += min(max(off, -most, -mostSteered), most, mostSteered)
	}
	c.steered, c.apart = c.steered+most*steerEvery, c.wall-c.time
	odd := func(lead Millis) bool { return c.Disputes(c.time + lead) }
	return !holds(reached, notPassed) || slices.ContainsFunc(walls.lows, odd) || slices.ContainsFunc(leads, func(lead Millis) bool { return lead != c.lead })
}
