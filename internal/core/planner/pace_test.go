package planner

import "testing"

func TestRepairsWithoutNoticeMakeUpForLostTime(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty)
	m.shortfall = 0.45
	m.reclaim(0, append(m.pool(0), m.pool(4)[0])...)
	bound := m.bound()
	atMost(t, "time to five copies", m.heal(10*bound), 3*bound)
}
