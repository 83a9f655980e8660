package autoscale

import (
	"slices"
	"testing"
)

func TestOnlyThisClustersGroupsAreManaged(t *testing.T) {
	withNode := func(name, label string) *pool {
		return &pool{Group: Group{Name: name, Cluster: label}, staying: []member{{}}}
	}
	withStranger := func(name, label string) *pool {
		return &pool{Group: Group{Name: name, Cluster: label}, strangers: []string{"i-1"}}
	}
	empty := func(name, label string) *pool { return &pool{Group: Group{Name: name, Cluster: label}} }
	for name, c := range map[string]struct {
		// The last round is judged.
		rounds  [][]*pool
		own     []string
		inDoubt bool
	}{
		"two labels": {
			rounds: [][]*pool{{withNode("a", "shop"), withStranger("b", "shop"), empty("c", "shop"), withStranger("d", "dev"), empty("e", "dev")}},
			own:    []string{"a", "b", "c"},
		},
		"no labels, and one cluster":      {rounds: [][]*pool{{withNode("a", ""), empty("b", "")}}, own: []string{"a", "b"}},
		"no labels, and two clusters":     {rounds: [][]*pool{{withNode("a", ""), empty("b", ""), withStranger("c", "")}}, own: []string{"a"}, inDoubt: true},
		"only the other has labels":       {rounds: [][]*pool{{withNode("a", ""), empty("b", "dev")}}, own: []string{"a"}, inDoubt: true},
		"only this one has labels":        {rounds: [][]*pool{{withNode("a", "shop"), empty("b", "shop"), empty("c", "")}}, own: []string{"a", "b"}, inDoubt: true},
		"the other rests, with no labels": {rounds: [][]*pool{{empty("a", ""), withNode("b", "shop")}}, own: []string{"b"}, inDoubt: true},
		"no labels, and replacements that boot": {
			rounds: [][]*pool{{withNode("a", ""), empty("b", "")}, {withStranger("a", ""), withStranger("b", "")}},
			own:    []string{"a", "b"},
		},
	} {
		var o owner
		var own []string
		var err error
		for _, round := range c.rounds {
			var pools []*pool
			pools, err = o.choose(round)
			own = nil
			for _, p := range pools {
				own = append(own, p.Name)
			}
		}
		if !slices.Equal(own, c.own) || (err != nil) != c.inDoubt {
			t.Errorf("%s: it manages %v, and says %v", name, own, err)
		}
	}
}
