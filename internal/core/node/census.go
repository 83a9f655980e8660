package node

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

const (
	// censusPanel is how many peers are asked for the time, unless all must be.
	censusPanel = 4
	// censusPatience is how long a census waits for the last of its answers.
	censusPatience = 200 * time.Millisecond
	// A well cell needs next to no census. In doubt one follows the last soon, and the gaps double while none changes anything:
	// up to censusGap while peers' frames differ from the running time, and up to censusEvery while wall clocks drift or dispute the date.
	censusEvery, censusGap = 8 * time.Second, 2 * time.Second
	// Each ping has censusCost to itself, since late frames or a lost majority can last. An unsure node is ten times as quick.
	censusCost = 100 * time.Millisecond
)

var errUnknownDowntime = errors.New("the machine has rebooted with no time daemon, and cannot tell the time until it hears most of its cell, " +
	"and of each cell that shares its shards: start those machines, or run `recover`")

// census gathers peers' readings for the clock.
type census struct {
	*site
	clock  *cluster.Clock
	keeper *keeper
	cells  *cells

	// The last one began at began, and asked so many. Each of the answers has been reckoned with, unless fresh.
	began time.Duration
	asked int
	// inTouch counts the machines of the cell that were not silent then, with this one.
	inTouch int
	// abroad counts the machines of other cells that it asked as well.
	abroad int
	// guide is the one cell that a clock which is sure asks. One that was ahead stays so until guidedUntil.
	guide       cluster.CellID
	guidedUntil time.Duration
	answers     []cluster.Answer
	fresh       bool
	// wide means that it asked everyone, and widen that the next is to, since a panel has not settled the time or the date.
	wide, widen bool
	// The next begins at due, which a doubt brings forward to gap after the last.
	due, gap time.Duration
	// differing is the sender of the last frame, if its time was not ours.
	differing cluster.NodeID
	// started means that the clock has been sure.
	started bool
	// heardCells have told the latest time in their logs since the start. Those that were away had been given up before it.
	heardCells, away []cluster.CellID
	// hearsMost is inquiry.hearsMostClocks.
	hearsMost func(heard func(*roster.Peer) bool) bool
	// anchor is the one that is being stored.
	anchor *cluster.Anchor
	// servedUntil is when the planner's word lapses that every shard of the cell serves.
	servedUntil time.Duration
}

// hear takes the time on a peer's frame. One peer that differs is its own business.
func (c *census) hear(peer cluster.NodeID, differs bool) {
	switch {
	case !differs:
		c.differing = 0
	case c.differing == 0 && !c.roster.IsGuest(c.roster.Get(peer)):
		c.differing = peer
	case c.differing != peer:
		c.repeat(censusGap)
	}
}

func (c *census) twoAreSure() bool {
	sure := func(a cluster.Answer) bool { return a.Sure }
	first := slices.IndexFunc(c.answers, sure)
	return first >= 0 && slices.ContainsFunc(c.answers[first+1:], sure)
}

// repeat asks for another census, at most so long after the last unless that had many pings.
func (c *census) repeat(within time.Duration) {
	c.due = min(c.due, c.began+min(c.gap, max(within, time.Duration(c.asked)*censusCost)))
}

// disturb follows a jump of one of the node's own clocks, which spoils the answers so far.
func (c *census) disturb() {
	c.answers, c.fresh, c.due = c.answers[:0], false, min(c.due, c.began+censusPatience)
}

// trails reports whether the node has yet to learn how long it was down or paused. Its reads would show keys that have expired meanwhile.
func (c *census) trails() bool {
	r := c.clock.Reading()
	return !r.Sure && r.Count != r.Time && r.Time != 0
}

// awaited reports whether peers are about to tell it that.
func (c *census) awaited() bool { return c.trails() && c.asked > 0 }

func (c *census) allShardsServe() bool { return c.now.Mono < c.servedUntil }

// noteService takes the planner's word that every shard serves. It outlasts one lost answer.
func (c *census) noteService() {
	c.servedUntil = c.now.Mono + 5*atlasInterval/2
	c.roster.Forget(true)
}

// spreadTime tells the node and its shards the time. Until it is first sure, all but the shards go by its best guess.
func (c *census) spreadTime() {
	if c.time = c.clock.Time(); c.clock.Sure() {
		c.started = true
	} else if !c.started {
		c.time = cmp.Or(c.clock.Reading().Count, c.time, c.now.Wall)
	}
	trails := c.cells.trails()
	c.time += trails
	c.roster.Rescale(trails)
	c.out.Header.Wall, c.out.Header.Unsure = c.time, !c.clock.Sure()
	if c.host != nil {
		t := cluster.Moment{Time: c.clock.Time() + trails, Unsure: !c.clock.Sure(), Scales: c.cells.scales, Wall: c.now.Wall}
		t.Lead = c.clock.Lead() - trails
		c.host.Advance(c.now.Mono, t)
	}
}

// tick sets the clock by the answers so far, asks again when that is due, and returns when to call it next.
func (c *census) tick() (wake time.Duration) {
	now := c.now.Mono
	if now >= c.began+censusPatience {
		c.reckon()
	}
	if c.clock.Drifted() || c.cells.grown() {
		c.repeat(censusEvery)
	}
	if now >= c.due {
		c.ask()
	}
	c.keepAnchor()
	if c.fresh && now < c.began+censusPatience {
		return c.began + censusPatience
	}
	return c.due
}

func (c *census) keepAnchor() {
	if anchor, differs := c.clock.Anchor(c.anchor, c.env.Kernel); differs {
		first := c.anchor == nil // without one, a restart goes by the wall clocks
		if c.anchor, c.keeper.stale = anchor, true; first {
			c.keeper.save(nil)
		}
	}
}

func (c *census) ask() {
	now := c.now.Mono
	peers := slices.DeleteFunc(slices.Clone(c.roster.Peers()), func(p *roster.Peer) bool { return p == c.roster.Self() || p.Silent() || p.Fenced })
	c.inTouch = len(peers) + 1
	if c.wide = c.widen || len(peers) <= censusPanel; !c.wide {
		c.env.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		peers = peers[:censusPanel]
	}
	ping := &wire.Ping{AskTime: true, Sent: now, Wall: c.now.Wall, Lead: c.clock.Lead()}
	for _, p := range peers {
		c.out.Control(p.Contact(), ping)
	}
	c.askOtherCells(ping)
	c.began, c.asked, c.answers, c.fresh, c.widen = now, len(peers), c.answers[:0], false, false
	c.due, c.gap = now+censusEvery, min(2*max(c.gap, censusPatience), 2*censusEvery)
	if !c.clock.Sure() {
		c.widen, c.due = true, now+max(censusPatience, time.Duration(c.asked)*censusCost/10)
	}
}

// askOtherCells keeps the clocks of cells that share shards at the distances at which they were tied.
func (c *census) askOtherCells(ping *wire.Ping) {
	var contacts []cluster.Contact
	for _, row := range c.cells.atlas {
		if c.cells.grown() && c.mayGuide(row.Cell) {
			contacts = append(contacts, row.Contacts...)
		}
	}
	if c.clock.Sure() && contacts != nil {
		for drawn := c.now.Mono < c.guidedUntil; !drawn || !c.mayGuide(c.guide); drawn = true {
			c.guide = cluster.CellID(c.env.Rand.IntN(len(c.cells.atlas)))
		}
		contacts = slices.Clone(c.cells.atlas[c.guide].Contacts)
	}
	c.abroad = min(len(contacts), censusPanel)
	for i := range c.abroad {
		drawn := i + c.env.Rand.IntN(len(contacts)-i)
		c.out.Control(contacts[drawn], ping)
		contacts[drawn] = contacts[i]
	}
}

func (c *census) mayGuide(cell cluster.CellID) bool {
	return int(cell) < len(c.cells.atlas) && cell != c.Self().Cell && !c.cells.scales.Of(cell).Loose && len(c.cells.atlas[cell].Contacts) > 0
}

// answer completes the answer to a peer's census. Most wall clocks may have jumped though ours has not.
func (c *census) answer(ping *wire.Ping, pong *wire.Pong) {
	pong.Time, pong.Clock = c.clock.Time(), new(c.clock.Reading())
	if c.clock.Match(ping.Lead); ping.Wall != 0 && c.clock.Disputes(ping.Wall) {
		c.repeat(censusEvery)
	}
}

// onAnswer takes a peer's answer. Two that are sure are all that an unsure node needs, and its writes are waiting.
func (c *census) onAnswer(h *wire.Header, pong *wire.Pong) {
	from := h.From
	if pong.Clock == nil {
		return
	}
	answer := cluster.Answer{Reading: *pong.Clock, From: from, Asked: pong.Sent, Heard: c.now.Mono}
	p, foreign := c.roster.Get(from), pong.Cell != c.Self().Cell
	if !c.clock.Current(&answer) || (!foreign && (p == nil || p.Fenced)) {
		return
	}
	if answer.SpeaksForCell() && !slices.Contains(c.heardCells, pong.Cell) {
		c.heardCells = append(c.heardCells, pong.Cell)
	}
	scale := c.cells.scales.Of(pong.Cell)
	if scale.Loose && answer.Sure && c.clock.Sure() {
		ahead, blur := c.clock.Distance(c.now, &answer)
		c.cells.tie(pong.Cell, ahead, blur)
		c.spreadTime()
	}
	if scale.Loose || (foreign && c.abroad == 0) {
		return
	}
	answer.Abroad = foreign
	answer.Move(scale.Trails - c.cells.trails())
	if foreign && answer.Time > c.clock.Time() && c.clock.Differs(answer.Time) {
		c.guide, c.guidedUntil = pong.Cell, c.now.Mono+2*censusEvery
	}
	if foreign && c.clock.Time() != 0 {
		answer.Wall = 0 // it has no say in the date
	}
	c.answers = append(slices.DeleteFunc(c.answers, func(a cluster.Answer) bool { return a.From == from }), answer)
	c.fresh = true
	if len(c.answers) >= c.asked+c.abroad || (!c.clock.Sure() && c.twoAreSure()) {
		c.reckon()
	}
}

// awaitsLaterLogs reports whether the node must hear more machines before it takes a time. After a reboot with no time daemon,
// nodes go on from the latest time in their logs. Machines that ran for longer would move that on when they came, and end new
// lifetimes early. Only most of the cell can do so, or a cell that it shares shards with.
func (c *census) awaitsLaterLogs() bool {
	own := c.clock.Reading()
	logged, counted := own.Time != 0, own.Count != 0
	for _, a := range c.answers {
		logged = logged || a.Time != 0
		counted = counted || a.Count != 0
	}
	if counted || !logged {
		return false
	}
	unheard := func(row cluster.CellSummary) bool {
		excused := row.Vacant || slices.Contains(c.away, row.Cell)
		return c.mayGuide(row.Cell) && !excused && !slices.Contains(c.heardCells, row.Cell)
	}
	return !c.hearsMost(c.hasAnswered) || (c.cells.grown() && slices.ContainsFunc(c.cells.atlas, unheard))
}

func (c *census) hasAnswered(p *roster.Peer) bool {
	return slices.ContainsFunc(c.answers, func(a cluster.Answer) bool { return a.From == p.ID })
}

func (c *census) reckon() {
	if !c.fresh || len(c.answers) < min(c.asked, 2) || (c.asked == 0 && len(c.answers) < min(c.abroad, 2)) {
		return
	}
	was := c.clock.Reading()
	if !was.Sure && !c.twoAreSure() && (!c.wide || 2*len(c.answers) < c.asked) { // others may have run through the gap
		if c.fresh = false; !c.wide {
			c.due = c.now.Mono
		}
		return
	}
	if c.awaitsLaterLogs() {
		if c.hearsMost(c.hasAnswered) {
			c.clock.Pool(c.now, c.answers)
		}
		c.fresh = false
		return
	}
	machines := max(c.roster.Clocks(c.allShardsServe())+len(c.cells.strangers()), cluster.ReplicationFactor)
	// A cell has no time if all say so. Nor has it where a node that has heard none holds replicas, which a founding or a recovery made.
	disputed := c.clock.Reckon(c.now, c.answers, machines, c.inTouch, (len(c.answers)+1 >= machines && c.abroad == 0) || !c.host.Empty())
	if c.fresh = false; !c.clock.Sure() {
		return
	}
	moved := c.clock.Lead() != was.Lead // which everyone is told of
	if c.widen = (was.Sure && c.widen) || (disputed && !c.wide) || moved; !was.Sure || c.due == c.began+censusEvery {
		c.due = never // no new doubt has come up
	}
	if moved || c.clock.Differs(was.Time) {
		c.gap = censusPatience
	}
	if c.widen {
		c.due = min(c.due, c.began+2*censusPatience)
	} else if disputed || c.clock.Differs(was.Time) {
		c.repeat(censusEvery)
	}
	if by := (c.clock.Lead() - was.Lead).Sub(0); by.Abs() >= time.Second {
		c.env.Log.Warn("the cell's date has moved, which changes no lifetime", "by", by)
	}
	c.spreadTime()
}
