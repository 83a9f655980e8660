package planner

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// stuckAfter is far longer than an election or a change of planner takes.
const stuckAfter = 10 * time.Second

// stuck reports whether a shard is down until its machines return or an operator recovers it.
func (p *Planner) stuck(f finding) bool {
	s := f.shard
	switch {
	case f.state != unavailable || p.forked(s):
		return false
	case s.known() && !s.quorate():
		return true
	case p.waitsOut(f):
		return false
	case s.leader == nil:
		return p.now-max(s.ledUntil, p.started) >= stuckAfter
	}
	return s.leader.silent() && p.now-s.leader.SilentSince >= stuckAfter
}

// waitsOut reports whether a shard's restarted voters are giving absent ones their time, or have just done so.
func (p *Planner) waitsOut(f finding) bool {
	return f.state == unavailable && f.shard.waitSeen != 0 && p.now-f.shard.waitSeen < stuckAfter
}

func (p *Planner) whyWaiting(s *shard) string {
	return fmt.Sprintf("its restarted voters wait %.0f s more for an absent one, which may have the only good disk, and should then elect a leader by themselves",
		max(s.waitEnds-p.now, 0).Seconds())
}

// ailingVoters names the machines whose disks keep a shard from a majority that answers. No recovery could write to them.
func (s *shard) ailingVoters() (names []string) {
	var sound cluster.MemberSet
	for i, m := range s.nodes {
		switch {
		case m.silent() || m.cond == dead:
		case !m.Ailing:
			sound = sound.With(i)
		case s.config.Voting().Has(i):
			names = append(names, m.name())
		}
	}
	if !s.quorate() || s.config.Quorum(sound) {
		return nil
	}
	return names
}

// whatIsMissing says what may bring back a shard whose voters are unknown.
func whatIsMissing(p *Planner) string {
	const disks = "give any machine that has returned on an old or empty disk its later disk"
	switch {
	case slices.ContainsFunc(p.fleet.machines, func(m *machine) bool { return m.silent() && !m.Fenced }):
		return "bring back the silent machines"
	case p.homes > 1:
		return "start any cell that is down, " + disks
	}
	return disks
}

func (p *Planner) whyStuck(s *shard) string {
	if ailing := s.ailingVoters(); ailing != nil {
		return fmt.Sprintf("the disks of %s are full or hung: mend them", strings.Join(ailing, ", "))
	}
	var down []string
	for _, id := range s.config.VoterNodes() {
		if m := p.fleet.byID[id]; m.silent() && !m.Fenced {
			down = append(down, m.name())
		}
	}
	remedy := "if that lasts"
	if len(down) > 0 {
		remedy = fmt.Sprintf("bring back %s, or if that cannot be done", strings.Join(down, ", "))
	}
	cause := "too few of its voters can vouch for their disks"
	switch {
	case !s.known():
		cause, remedy = "no leader has reported it to this planner", whatIsMissing(p)+", or if that cannot be done"
	case !s.quorate():
		cause = "a majority of its voters do not answer"
	}
	return fmt.Sprintf("%s: %s, run `%s`", cause, remedy, wire.RecoverCommand)
}
