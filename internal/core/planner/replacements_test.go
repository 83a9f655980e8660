package planner

import (
	"slices"
	"testing"
	"time"
)

// With so little data the planner awaits no replacement, so the survivors have taken the standbys by the time that one comes.
func TestLateReplacementsGetTheirShareOfAlmostEmptyShards(t *testing.T) {
	t.Parallel()
	const shards = 16
	for seed := range uint64(4) {
		m := settled(t, anchoredDozen.with(func(l *layout) { l.shards, l.bytes, l.seed = shards, 1000, seed }))
		m.reclaim(30*time.Second, m.pool(0)...)
		m.run(time.Minute)
		replacements := m.join(0, 2)
		m.run(time.Minute)
		replicas := 0
		for _, s := range m.sets {
			for _, member := range s.config.Members {
				if slices.Contains(replacements, m.byID[member.Node]) {
					replicas++
				}
			}
		}
		if bare := m.withoutStandby(); bare > 0 || replicas < shards/4 {
			t.Errorf("seed %d: %d shards have no standby, and the replacements hold %d replicas", seed, bare, replicas)
		}
	}
}
