package detsim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// The bound says whether the machines, disks and links of a cell could keep every shard through a wave.
// It looks for one plain schedule of copies, and uses nothing of the product. It is no optimum: where it
// finds none there may still be one, and nothing is required. These constants are all of its slack.
const (
	// A copy must end spareTime before the deadline that makes it necessary, even if one more like it gets in its way.
	spareTime = 8 * time.Second
	// Each link carries one copy at a time in each direction, at 1/linkSlack of its rate.
	linkSlack = 2
	// A destination ends up with at most usableSpace of its space taken.
	usableSpace = 0.8
	// A machine that has to give up spare copies first starts evictionTime late.
	evictionTime = 5 * time.Second
	// A destination stays for at least worthMoving after the last deadline in question.
	worthMoving = 30 * time.Second

	never = time.Duration(math.MaxInt64 / 2)
)

// site is a live machine.
type site struct {
	pool cluster.PoolID
	// end is its deadline, or never.
	end time.Duration
	// rate is the bytes a second of its link, and space those that its replicas may take. Zero is plenty.
	rate, space int64
}

// cargo is a shard.
type cargo struct {
	bytes int64
	// holders have a whole copy.
	holders []*site
}

// outlook is all that the bound knows.
type outlook struct {
	now    time.Duration
	sites  []*site
	shards []cargo
	// copyTime is what each copy takes beyond its bytes.
	copyTime time.Duration
}

// survivable returns the deadlines, from the first on, through which the bound can keep every shard in so many pools.
func (o *outlook) survivable(pools int) (deadlines []time.Duration) {
	for _, s := range o.sites {
		if s.end != never {
			deadlines = append(deadlines, s.end)
		}
	}
	slices.Sort(deadlines)
	deadlines = slices.Compact(deadlines)
	for i := range deadlines {
		if !o.keeps(pools, deadlines[:i+1], deadlines[i+1:]) {
			return deadlines[:i]
		}
	}
	return deadlines
}

// keeps reports whether every shard can keep so many pools through some deadlines.
// Data goes before service, so with more than one pool the last copies for the later deadlines are made first.
func (o *outlook) keeps(pools int, deadlines, later []time.Duration) bool {
	p := schedule{outlook: *o, receiving: map[*site]time.Duration{}, sending: map[*site]time.Duration{}, good: map[delivery]time.Duration{}}
	p.shards = slices.Clone(o.shards)
	return (pools == 1 || p.meet(1, slices.Concat(deadlines, later))) && p.meet(pools, deadlines)
}

// poolsPast returns the pools of those machines that outlast a time.
func poolsPast(sites []*site, t time.Duration) (pools []cluster.PoolID) {
	for _, s := range sites {
		if s.end > t && !slices.Contains(pools, s.pool) {
			pools = append(pools, s.pool)
		}
	}
	return pools
}

// schedule is an outlook as it will be after the copies so far.
type schedule struct {
	outlook
	// horizon is the time that a destination must outlast.
	horizon time.Duration
	// receiving and sending say for how long from now each link is taken.
	receiving, sending map[*site]time.Duration
	// good has the first deadline that each of its copies is in time for.
	good map[delivery]time.Duration
}

type delivery struct {
	shard int
	to    *site
}

// inTime returns the machines that will have a shard soon enough for a deadline.
func (p *schedule) inTime(shard int, deadline time.Duration) []*site {
	return slices.DeleteFunc(slices.Clone(p.shards[shard].holders), func(s *site) bool { return p.good[delivery{shard, s}] > deadline })
}

// meet adds the copies that some deadlines call for, the earliest deadline's first, and reports whether all are in time.
func (p *schedule) meet(pools int, deadlines []time.Duration) bool {
	p.horizon = deadlines[len(deadlines)-1] + worthMoving
	for _, deadline := range deadlines {
		for i := range p.shards {
			for len(poolsPast(p.inTime(i, deadline), deadline)) < pools {
				if !p.copy(i, deadline, pools == 1) {
					return false
				}
			}
		}
	}
	return true
}

// copy gives a shard one more pool, over the links that are free soonest, and reports whether that is in time.
// Last means that the shard would otherwise be lost.
func (p *schedule) copy(shard int, deadline time.Duration, last bool) bool {
	c := &p.shards[shard]
	sources := slices.DeleteFunc(p.inTime(shard, deadline), func(s *site) bool { return s.end < deadline })
	if len(sources) == 0 {
		return false
	}
	from := slices.MinFunc(sources, func(a, b *site) int { return cmp.Compare(p.sending[a], p.sending[b]) })

	var to *site
	var evicted []int
	start, taken := never, poolsPast(c.holders, deadline)
	for _, s := range p.sites {
		if s.end <= p.horizon || slices.Contains(taken, s.pool) {
			continue
		}
		spares, fits := p.makeRoom(s, c.bytes, last)
		free := p.receiving[s]
		if len(spares) > 0 {
			free = max(free, evictionTime)
		}
		if fits && free < start {
			to, evicted, start = s, spares, free
		}
	}
	if to == nil {
		return false
	}
	for _, i := range evicted {
		p.shards[i].holders = without(p.shards[i].holders, to)
	}
	c.holders = append(slices.Clone(c.holders), to)
	takes := p.copyTime + linkSlack*max(from.timeFor(c.bytes), to.timeFor(c.bytes))
	done := max(start, p.sending[from]) + takes
	p.sending[from], p.receiving[to] = done, done
	p.sending[to] = max(p.sending[to], done) // it cannot pass on what it does not have yet
	p.good[delivery{shard, to}] = p.now + done + takes + spareTime
	return p.good[delivery{shard, to}] <= deadline
}

// makeRoom returns the shards whose copies a machine must give up to take some bytes.
func (p *schedule) makeRoom(s *site, bytes int64, last bool) (spares []int, fits bool) {
	if s.space == 0 {
		return nil, true
	}
	excess := bytes - int64(usableSpace*float64(s.space))
	for _, c := range p.shards {
		if slices.Contains(c.holders, s) {
			excess += c.bytes
		}
	}
	for i, c := range p.shards {
		if excess > 0 && slices.Contains(c.holders, s) && p.suffice(without(c.holders, s), last) {
			spares, excess = append(spares, i), excess-c.bytes
		}
	}
	return spares, excess <= 0
}

// suffice reports whether a shard can do with some holders, and so spare its other copy: three pools have no notice.
// For another shard's last copy one such pool is enough, if three outlast the horizon.
func (p *schedule) suffice(holders []*site, last bool) bool {
	staying := len(poolsPast(holders, never-1))
	if last {
		return staying > 0 && len(poolsPast(holders, p.horizon)) >= promisedPools
	}
	return staying >= promisedPools
}

func without(sites []*site, s *site) []*site {
	return slices.DeleteFunc(slices.Clone(sites), func(other *site) bool { return other == s })
}

func (s *site) timeFor(bytes int64) time.Duration {
	if s.rate == 0 {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(s.rate)
}
