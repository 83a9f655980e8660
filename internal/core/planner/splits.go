package planner

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// This file says when a shard splits. See journal/when-to-split.md.

const (
	// A shard is hot once it has had hotShardLoad requests a second for unevenTime, and over half of a spot machine's fair share.
	hotShardLoad = 2000
	// A tag's figure stands for hotTagFor, which outlasts a lost report.
	hotTagFor = 12 * time.Second
	// No shard is split to less than a narrowest part of the mean one's hashes. What makes it large or hot by then is one tag.
	narrowest = 64
	// A leader is left splitTime to carry an order out. Routine moves then have as long, before it is repeated.
	splitTime = 3 * time.Second
	// A leader gets its next order after splitGap, and the time to read the last shard at splitRate bytes a second.
	splitGap  = 200 * time.Millisecond
	splitRate = 100e6
)

// ripeness is what decides whether a shard splits.
type ripeness struct {
	hotSince, splitAt time.Duration
	// hotTag is its busiest, as of hotTagAt.
	hotTag   wire.KeyFigure
	hotTagAt time.Duration
}

// splits decides which shards split.
type splits struct {
	p *Planner
	// bytes is cluster.Growth's SplitBytes.
	bytes int64
	// wave says that machines are being lost, and hotLoad is the least load of a hot shard.
	wave    bool
	hotLoad float64
}

func (x *splits) review() {
	f, spot := &x.p.fleet, 0.0
	for _, m := range f.machines {
		spot += truth(m.listed && m.cond == fit && !m.OnDemand)
	}
	x.hotLoad = max(hotShardLoad, f.all.load/max(2*spot, 1))
	x.wave = slices.ContainsFunc(f.machines, func(m *machine) bool {
		return (m.Doomed() && m.cond != dead) || (m.cond == missing && m.replicas > 0)
	})
}

func (x *splits) observe(tags []wire.KeyFigure) {
	for _, tag := range slices.Backward(tags) { // so the busiest of a shard is kept
		if s := x.p.shard(tag.Shard); s != nil {
			s.hotTag, s.hotTagAt = tag, x.p.now
		}
	}
}

// rowBytes is the shard's size uncompressed. Splits go by it, since merging, dividing and backing up a shard take time for each row.
func (s *shard) rowBytes() int64 { return s.bytes + s.saved }

// large goes by a limit between half of the bytes and all of them. Hashes fill evenly, so with one limit all shards would split at once.
func (x *splits) large(s *shard) bool {
	return 2*s.rowBytes() > x.bytes && float64(s.rowBytes()) > float64(x.bytes)*math.Exp2(-float64(scatter(uint64(s.id)))/math.MaxUint64)
}

func (x *splits) hot(s *shard) bool { return s.hotSince != 0 && x.p.now-s.hotSince >= unevenTime }

// ruledByTag reports whether one tag has half of a shard's load, which no split would spread.
func (x *splits) ruledByTag(s *shard) bool {
	return s.hotTagAt != 0 && x.p.now-s.hotTagAt < hotTagFor && 2*float64(s.hotTag.Figure) >= s.load
}

func (x *splits) tooNarrow(s *shard) bool {
	p := x.p
	mean := uint64(max(len(p.shards), len(p.fleet.machines))) * uint64(p.homes)
	return !p.spec.CanSplit(s.id, s.config.Depth) || uint64(p.spec.Shards)<<s.config.Depth >= narrowest*mean
}

// next returns the step of a shard that is to split, which has no action while its leader is at it. Otherwise its class is none.
func (x *splits) next(s *shard) step {
	p := x.p
	ripe := x.bytes > 0 && (x.large(s) || (x.hot(s) && !x.ruledByTag(s))) && !x.tooNarrow(s)
	switch {
	case !ripe || x.wave || p.now < p.calmAt || !s.atRest() || s.lapsed != 0 || (s.standby != 0 && !s.standbyReady()) || p.keepersOf(s) != nil:
	case s.splitAt == 0 || p.now-s.splitAt >= 2*splitTime:
		return step{class: splitting, order: order{action: wire.SplitShard}}
	case p.now-s.splitAt < splitTime:
		return step{class: splitting}
	}
	return step{}
}

// send does not count as the shard's order. A split takes a while, and no rescue may wait for it.
func (x *splits) send(s *shard) {
	p := x.p
	s.splitAt, s.leader.splitsAt = p.now, p.now+splitGap+time.Duration(float64(s.rowBytes())/splitRate*float64(time.Second))
	p.decide(s)
	p.out = append(p.out, Order{s.leader.ID, wire.Order{Action: wire.SplitShard, Shard: s.id, Version: s.config.Version}})
}

// tooHot returns the tags that keep hot shards from being split.
func (x *splits) tooHot() (tags []wire.KeyFigure) {
	for _, s := range x.p.shards {
		if s.hotSince != 0 && x.ruledByTag(s) {
			tags = append(tags, s.hotTag)
		}
	}
	return tags
}
