package txn

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Commands that need keys of several shards together are computed. Their keys are fetched, with small values whole. They then run at
// the host, which is the shard that has the most of their data. What they lack there is filled in, and they run again:
// a key is fetched, and for the rows of a large collection they run at its shard too, which hands out what they read.
// The first run that lacks nothing counts, wherever it is. journal/beside-the-data.md has the options and figures.

const (
	// A shard may at first hand out firstAllowance.
	firstAllowance = 32 << 10
	// Commands that still lack rows after spareLaps may be following a chain. From then on shards also hand out whole
	// collections: at first firstWhole bytes of them.
	spareLaps, firstWhole = 3, 64 << 10
	// copiesBytes bounds the copies of an image that are sent at once.
	copiesBytes = command.MaxComputedBytes / 4
	// mostCramped is how many laps may go on with a full image.
	mostCramped = 6
	// computedRequests bounds those of a batch or a train that is computed, since each run goes through them all.
	computedRequests = 128
	// maxRounds bounds the rounds that fetch keys.
	maxRounds = 128
)

var errRounds = command.Errorf("a script on keys of several shards exceeds the limit of %d fetches in turn: declare its keys in KEYS, or give them one {tag}", maxRounds)

// computation is an attempt whose commands are computed.
type computation struct {
	*attempt
	image image
	// held means that it locks its keys as it fetches them. Otherwise it checks them when it stages its changes.
	held bool
	// retimed means that TIME has been moved past the shards that the commands came to, and timedRounds is keyRounds then.
	retimed     bool
	timedRounds int
	host        int
	// fetchedFrom is when it asked for its first keys.
	fetchedFrom time.Duration
	// keyRounds counts the rounds that have fetched missed keys, laps those that have asked for rows, and cramped those for which there was too little room.
	keyRounds, laps, cramped int
	// missed are the keys that runs have lacked, and lacking the parts whose rows they have.
	missed  []command.Gap
	lacking []int
	result  *command.Computed
}

// compute carries out an attempt.
func (a *attempt) compute() {
	c := &computation{attempt: a, fetchedFrom: a.stream.c.mono()}
	c.held = a.locks || (a.write && (a.queued || a.conflicts > 0))
	a.locking, c.image.pieces = c.held, make([]piece, len(a.plan.parts))
	a.visitAll(func(p *part) ask { return c.fetch(p, p.keys) }, func() {
		c.image.states = command.EndDeclared(c.image.states)
		c.host = c.image.largest()
		c.lapHere()
	})
}

func (c *computation) age() time.Duration { return c.stream.c.mono() - c.fetchedFrom }

// room is how many bytes an image may have.
func (c *computation) room() int { return command.MaxComputedBytes - c.plan.all.Size() }

// fetch returns a call that adds some keys to the image.
func (c *computation) fetch(p *part, keys [][]byte) ask {
	var share command.Share
	if known := c.visits[p.index].versions; !c.held && (c.write || known != nil) {
		share.Require(known, 0, 0)
	}
	share.Fetch(keys, max(c.room()/2-c.image.size(), 0)/len(c.plan.parts))
	q := c.visit(p, &share, func(replies [][]byte) {
		if image, ok := c.imageIn(replies[len(replies)-1]); ok {
			c.image.add(p.index, command.ParseFetched(image))
			c.fits()
		}
	})
	if c.write && !c.held { // the leader's clock orders the shard's scripts
		c.glance(&q)
	}
	return q
}

// glance sends a read to the leader, and lets it be stale. Its keys are locked already, or are checked later.
func (c *computation) glance(q *ask) {
	q.AtLeader = true
	q.Body = (&wire.Step{Kind: wire.Glance, Body: q.Body}).Append(nil)
}

// imageIn returns the image in a reply, or else ends the attempt.
func (c *computation) imageIn(reply []byte) ([]byte, bool) {
	switch v, err := command.Reply(reply); {
	case err != nil:
		c.failedWhole(reply, false)
	case v.Kind == resp.Nil:
		c.changed()
	default:
		return v.Text, true
	}
	return nil, false
}

// fits ends the attempt unless there is room for its image.
func (c *computation) fits() {
	if len(c.image.states)+c.image.keys > c.room() {
		c.refuse(command.ErrComputedSize)
	} else {
		c.roomFor(c.image.size())
	}
}

func (c *computation) refuse(err error) {
	c.end()
	c.declinedWith(err)
}

// lap runs the commands at the host, and fills in what they lack.
func (c *computation) lap() {
	if err := c.obstacle(); err != nil {
		c.end()
		c.fail(err)
		return
	}
	if least, _ := c.image.sizeFor(c.host); least > c.room() {
		c.image.dropRows() // whose allowances were for another host, or smaller needs
		c.cramped++
	}
	c.lacking = c.lacking[:0]
	c.round(append(c.bePatient(), c.run(c.host, false)), c.fill)
}

// run returns a call that runs the commands at a part's shard. A blind one sends no other shard's rows.
func (c *computation) run(at int, blind bool) ask {
	r := command.Run{Proto: c.items[0].Proto, Write: c.write, Versions: c.visits[at].versions, Image: c.image.states, Echoes: c.loops(), Age: c.age()}
	if !blind {
		r.Image = c.image.encodeFor(at, c.host, c.room())
	}
	if r.Allowance = min(c.wanted(), c.image.shareOf(at, c.host, c.room())); c.laps >= spareLaps {
		r.Whole = min(grown(firstWhole, c.laps-spareLaps), r.Allowance*3/4)
	}
	q := c.read(c.plan.parts[at], c.plan.all.RunBody(&r), func(reply []byte) { c.ran(at, blind, reply) })
	c.glance(&q)
	return q
}

// loops reports whether the commands have lacked rows so often that they seem to be in a loop.
func (c *computation) loops() bool { return c.keyRounds+c.laps >= 2 }

// wanted is a run's allowance. A run ends where that does, so it grows with the rounds of keys too, or each would find only a few more.
func (c *computation) wanted() int { return grown(firstAllowance, max(c.laps, c.keyRounds-1)) }

// grown returns a number of bytes that is eight times as large with each lap.
func grown(first, laps int) int { return min(first<<(3*min(laps, 3)), command.MaxComputedBytes) }

// ran takes in the reply to a run.
func (c *computation) ran(at int, blind bool, reply []byte) {
	result, err := c.plan.all.Computed(reply)
	if _, isReply := errors.AsType[resp.Error](err); err != nil && !isReply {
		reply = resp.AppendError(nil, command.Errorf("%v", err))
	}
	switch {
	case c.result != nil:
	case err != nil && !c.held && len(c.items) == 1 && !command.Changed(reply):
		c.result = &command.Computed{Replies: [][]byte{reply}} // a limit counts only if the keys were ever in that state together
	case err != nil:
		c.failedWhole(reply, false)
	case len(result.Gaps) == 0:
		c.result = &result
	case blind:
		c.image.guess(at, result.Rows)
		c.fits()
	default:
		c.image.replace(at, &result)
		for _, g := range result.Gaps {
			if g.IsKey() {
				c.missed = append(c.missed, g)
			}
			if at == c.host {
				c.noteLacking(&g)
			}
		}
		c.fits()
	}
}

// noteLacking has the commands run at the shard of a gap. For a key that pays only if they keep coming to new ones of one tag.
func (c *computation) noteLacking(g *command.Gap) {
	p := c.partAt(g.Hash())
	if piece := &c.image.pieces[p.index]; g.IsLookup() {
		piece.lookups = cmp.Or(piece.lookups, &command.Page{})
		piece.lookups.Add(g)
	}
	if (!g.IsKey() || (c.keyRounds > 0 && p.tags.has(g.Hash()))) && !slices.Contains(c.lacking, p.index) {
		c.lacking = append(c.lacking, p.index)
	}
}

// partAt returns the part with a position. A key that was not declared may add one.
func (c *computation) partAt(hash uint64) *part {
	p := c.plan.partFor(c.plan.owners.ShardOf(hash))
	if p.index == len(c.visits) {
		c.visits, c.image.pieces = append(c.visits, visit{}), append(c.image.pieces, piece{})
	}
	return p
}

// fill goes on after a run at the host.
func (c *computation) fill() {
	if c.result != nil {
		c.finish()
		return
	}
	if len(c.lacking) > 0 && !c.chooseHelpers() {
		return
	}
	asks := c.fetchMissed()
	for i, at := range c.lacking { // only the first is sure to be needed
		blind := i > 0 && (i+1)*c.image.size() > copiesBytes
		if asks = append(asks, c.run(at, blind)); blind && c.image.pieces[at].lookups != nil {
			asks = append(asks, c.lookUp(at))
		}
		c.image.pieces[at].lookups = nil
	}
	if len(c.lacking) > 0 {
		c.laps++
	}
	if c.keyRounds-c.timedRounds > maxRounds {
		c.refuse(errRounds)
		return
	}
	c.round(asks, func() {
		if c.result != nil {
			c.finish()
			return
		}
		c.host = c.image.mostNeeded(c.host)
		c.round(c.fetchMissed(), c.lap)
	})
}

// lookUp returns a call for the single rows that the host has lacked of a part. A blind run does not come to those that another shard's rows name.
func (c *computation) lookUp(at int) ask {
	allowance := max(c.room()*3/4-c.image.size(), 0) / 2 / len(c.lacking)
	q := c.read(c.plan.parts[at], c.image.pieces[at].lookups.Body(c.visits[at].versions, allowance), func(reply []byte) {
		if rows, ok := c.imageIn(reply); ok && c.result == nil {
			c.image.addLooked(at, rows)
			c.fits()
		}
	})
	c.glance(&q)
	return q
}

// chooseHelpers completes the parts at which the commands run next. If there is no room for more rows, it ends the attempt and reports false.
func (c *computation) chooseHelpers() bool {
	for at := range c.image.pieces {
		p, lacked := &c.image.pieces[at], slices.Contains(c.lacking, at)
		if !lacked && c.laps > 0 && at != c.host && p.stored > len(p.spare)+len(p.rows) { // a loop may stop at each shard in turn
			c.lacking, lacked = append(c.lacking, at), true
		}
		p.large = p.large || lacked
	}
	_, all := c.image.sizeFor(c.host)
	if all > c.room()*3/4 || (c.wanted() == command.MaxComputedBytes && c.image.short()) {
		c.cramped++
	}
	if c.cramped > mostCramped {
		c.refuse(command.ErrComputedSize)
		return false
	}
	return c.roomFor(min(len(c.lacking)*c.image.size(), copiesBytes))
}

// fetchMissed returns the calls for the keys that runs have lacked.
func (c *computation) fetchMissed() (asks []ask) {
	keys, away, stuck := map[*part][][]byte{}, c.stream.c.away.at(c.stream.c.mono()), false
	newTag := map[*part]bool{}
	for _, g := range c.missed {
		if g.IsKey() {
			p := c.partAt(g.Hash())
			newTag[p] = newTag[p] || !p.tags.has(g.Hash())
			p.tags.add(g.Hash())
			if c.items[g.By].strayTo(p.shard) {
				stuck = stuck || away(p.shard)
			}
			keys[p] = append(keys[p], slices.Clone(g.Lo))
		}
	}
	if stuck {
		c.turnBack()
		return nil
	}
	for _, p := range c.plan.parts {
		if rows := distinct(keys[p]); rows != nil {
			p.keys = append(p.keys, rows...) // so that a later attempt waits its turn for them
			q := c.fetch(p, rows)
			if newTag[p] { // a write to it that was given up must land first, even if the attempt has locks there
				q.Patience = router.Patient
			}
			asks = append(asks, q)
		}
	}
	if asks != nil {
		c.keyRounds++
		if c.held && keys[c.plan.parts[0]] == nil {
			asks = append(asks, c.renew())
		}
	}
	c.missed = nil
	return asks
}

// distinct sorts rows, and leaves each once.
func distinct(rows [][]byte) [][]byte {
	slices.SortFunc(rows, bytes.Compare)
	return slices.CompactFunc(rows, bytes.Equal)
}

// meetsComputed reports whether a job of one shard would change a key under a computed train of this process, which would then begin again.
func (j *job) meetsComputed() bool {
	if !j.write {
		return false
	}
	y, keys := &j.stream.c.yard, j.load().keys
	y.mu.Lock()
	defer y.mu.Unlock()
	return slices.ContainsFunc(keys, func(key uint64) bool { return y.last[key] != nil && y.last[key].computed })
}
