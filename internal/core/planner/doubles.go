package planner

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Where the lists of revivals show nothing, one history looks like an earlier stage of the other. But an earlier stage can commit nothing.
// So when two groups say that they serve one shard, the planner has the earlier one try. If it can, they are in dispute.

// challengeFor is ample time for a deposed leader to find out.
const challengeFor = 10 * time.Second

// double is a leader that serves a shard beside the one that the planner goes by.
type double struct {
	leader *machine
	report wire.ShardReport
	// lower was the earlier of their versions at first.
	lower uint64
	since time.Duration
}

// servesBeside reports whether a leader and the shard's known one both serve, and cannot be shown to have followed one another.
func servesBeside(p *Planner, from *machine, r *wire.ShardReport) bool {
	s := p.shard(r.Shard)
	if s == nil || s.leader == nil || s.leader == from || r.Service == wire.ServesNothing || !p.Neighbours.holding(s).Serves {
		return false
	}
	return apart(p, s, r) || r.Config.History().Undecided(s.config.History())
}

// apart reports whether a report has a majority of live machines that the known shard does without. For a recovery, see fork.go.
func apart(p *Planner, s *shard, r *wire.ShardReport) bool {
	return !r.Config.History().RecoveredApart(s.config.History()) && r.Config.Quorum(r.Config.Select(func(m *cluster.Member) bool {
		shared := s.config.Select(func(known *cluster.Member) bool { return known.Node == m.Node }) &^ s.behind
		return shared == 0 && !slices.Contains(r.Behind, m.ID) && p.fleet.mayLive(m)
	}))
}

func noteDouble(p *Planner, from *machine, r *wire.ShardReport) {
	d := p.Court.doubleOf(r.Shard)
	if d == nil {
		p.Court.doubles = append(p.Court.doubles, double{lower: min(r.Config.Version, p.shard(r.Shard).config.Version), since: p.now})
		d = &p.Court.doubles[len(p.Court.doubles)-1]
	}
	d.leader, d.report = from, *r
}

func (c *court) doubleOf(id cluster.ShardID) *double {
	if at := slices.IndexFunc(c.doubles, func(d double) bool { return d.report.Shard == id }); at >= 0 {
		return &c.doubles[at]
	}
	return nil
}

// tryDoubles follows a machine's report, and returns the shards in which it is to change the configuration.
func tryDoubles(p *Planner, m *machine, r *wire.Report) (challenged []cluster.ShardID) {
	p.Court.doubles = slices.DeleteFunc(p.Court.doubles, func(d double) bool {
		id, s := d.report.Shard, p.shard(d.report.Shard)
		if d.leader == m {
			if at := slices.IndexFunc(r.Shards, func(led wire.ShardReport) bool { return led.Shard == id }); at >= 0 {
				d.report = r.Shards[at]
			} else if r.Full || slices.Contains(r.Resigned, id) {
				return true
			}
		}
		switch {
		case !servesBeside(p, d.leader, &d.report):
			d.leader.synced = false // its report was passed over
			return true
		case !believe(p, id, d.report.Config.History(), true) || p.shard(id) == nil: // the challenge has proved one to be a former self
			return true
		case min(d.report.Config.Version, s.config.Version) > d.lower || p.now-d.since >= challengeFor:
			openDispute(p, &d.report, id)
			return true
		case (m == d.leader && d.report.Config.Version == d.lower) || (m == s.leader && s.config.Version == d.lower):
			challenged = append(challenged, id)
		}
		return false
	})
	return challenged
}
