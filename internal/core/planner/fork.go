package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A recovery fences the machines that it knows of. If it went by a stale disk, the shard may live on among others, and
// so have two histories. Both may have saved writes, and only an operator can choose. Until then neither serves, moves or loses a copy.

const (
	// rivalLapse is how long a rival that has a majority may be without a leader that serves.
	rivalLapse = 30 * time.Second
	// firstReportWithin is ample time for a machine that has appeared to say what it leads.
	firstReportWithin = 5 * time.Second
)

// rival is a shard's history from before a recovery, which has been seen to serve.
type rival struct {
	leader *machine
	config cluster.Config
	// endedAt is when that leader said that it no longer serves, or zero.
	endedAt time.Duration
}

// noteRival compares a leader's report with what is known of its shard, before that is replaced.
func (p *Planner) noteRival(s *shard, from *machine, r *wire.ShardReport) {
	switch {
	case !s.known():
	case r.Config.Predates(&s.config) && r.Service != wire.ServesNothing && r.Config.Validate() == nil:
		s.rival, p.anyRival = &rival{leader: from, config: r.Config}, true
	case s.config.Predates(&r.Config) && s.leader != nil && s.leader != from && p.examine(s).state > unavailable:
		s.rival, p.anyRival = &rival{leader: s.leader, config: s.config}, true
	case s.rival != nil && s.rival.leader == from:
		s.rival.endedAt = cmp.Or(s.rival.endedAt, p.now)
	}
}

// resignRivals notes those that a machine no longer leads.
func (p *Planner) resignRivals(m *machine, r *wire.Report) {
	for i := 0; p.anyRival && i < len(p.shards); i++ {
		if s := &p.shards[i]; s.rival != nil && s.rival.leader == m && (r.Full || slices.Contains(r.Resigned, s.id)) {
			s.rival.endedAt = cmp.Or(s.rival.endedAt, p.now)
		}
	}
}

// forked reports whether a shard has a rival that is not known to have lost its majority, or to be unable to elect a leader.
func (p *Planner) forked(s *shard) bool {
	if s.rival == nil {
		return false
	}
	ended := cmp.Or(s.rival.endedAt, s.rival.leader.SilentSince)
	return (ended == 0 || p.now-ended < rivalLapse) && p.lives(&s.rival.config)
}

// lives reports whether a configuration may have a majority that answers and is not fenced.
func (p *Planner) lives(c *cluster.Config) bool {
	return c.Quorum(c.Select(func(member *cluster.Member) bool {
		m := p.byID[member.Node]
		return m == nil || (!m.silent() && !m.Fenced)
	}))
}

// mayBeForked reports whether a rival could be about to show itself, on a machine that has only just appeared.
func (p *Planner) mayBeForked(s *shard) bool {
	return s.config.Rebuilt() && slices.ContainsFunc(p.machines, func(m *machine) bool {
		return !m.silent() && !m.synced && p.now-m.answeringSince < firstReportWithin
	})
}

// halted returns the shards that are forked.
func (p *Planner) halted() (ids []cluster.ShardID) {
	for i := 0; p.anyRival && i < len(p.shards); i++ {
		if s := &p.shards[i]; p.forked(s) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

func (p *Planner) whyForked(s *shard) string {
	names := func(c *cluster.Config) string {
		var list []string
		for _, id := range c.VoterNodes() {
			name := id.String()
			if m := p.byID[id]; m != nil {
				name = m.name()
			}
			list = append(list, name)
		}
		return strings.Join(list, ", ")
	}
	return fmt.Sprintf("it has two histories, since `recover` rebuilt it on %s while it lived on %s: stop the machines of the one that you give up",
		names(&s.config), names(&s.rival.config))
}
