package planner

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A recovery fences the machines that it knows of. If it went by a stale disk, the shard may live on among others, and
// so have two histories. Both may have saved writes, and only an operator can choose. Until then neither serves, moves or loses a copy.

// rival is a shard's history from before a recovery, while it has a leader that serves.
type rival struct {
	leader *machine
	config cluster.Config
}

// noteRival compares a leader's report with what is known of its shard, before that is replaced.
func (p *Planner) noteRival(s *shard, from *machine, r *wire.ShardReport) {
	switch {
	case !s.known():
	case r.Config.Predates(&s.config) && r.Service != wire.ServesNothing && r.Config.Validate() == nil:
		s.rival, p.anyRival = &rival{from, r.Config}, true
	case s.config.Predates(&r.Config) && s.leader != nil && s.leader != from && p.examine(s).state > unavailable:
		s.rival, p.anyRival = &rival{s.leader, s.config}, true
	case s.rival != nil && s.rival.leader == from:
		s.rival = nil
	}
}

// dropRivals forgets those that a machine no longer leads.
func (p *Planner) dropRivals(m *machine, r *wire.Report) {
	for i := 0; p.anyRival && i < len(p.shards); i++ {
		if s := &p.shards[i]; s.rival != nil && s.rival.leader == m && (r.Full || slices.Contains(r.Resigned, s.id)) {
			s.rival = nil
		}
	}
}

// forked reports whether a shard has a rival that is not known to have lost its leader or its majority.
func (p *Planner) forked(s *shard) bool {
	lives := func(m *machine) bool { return m == nil || (!m.silent() && !m.Fenced) }
	return s.rival != nil && lives(s.rival.leader) &&
		s.rival.config.Quorum(s.rival.config.Select(func(m *cluster.Member) bool { return lives(p.byID[m.Node]) }))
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
