package autoscale

import (
	"fmt"
	"slices"
)

// owner tells this cluster's groups from those of another cluster that the cloud lists too.
//
// A group is this cluster's if it has one of its nodes, or the label of such a group. A spot group with neither
// is in doubt if it has machines: they may be booting, or another cluster's. So are all the rest then, or if the labels differ.
type owner struct {
	// groups and labels are those that have been found to be this cluster's.
	groups, labels map[string]bool
}

// choose returns this cluster's pools. Its error names those that are in doubt.
func (o *owner) choose(pools []*pool) (own []*pool, err error) {
	if o.groups == nil {
		o.groups, o.labels = map[string]bool{}, map[string]bool{}
	}
	for _, p := range pools {
		if p.known() > 0 {
			o.groups[p.Name] = true
		}
		if p.known() > 0 && p.Cluster != "" {
			o.labels[p.Cluster] = true
		}
	}
	proved := func(p *pool) bool { return o.groups[p.Name] || o.labels[p.Cluster] }
	// Only another cluster's label beside one of this cluster's shows whose a group is not.
	foreign := func(p *pool) bool { return !proved(p) && p.Cluster != "" && len(o.labels) > 0 }
	mayBeShared := slices.ContainsFunc(pools, func(p *pool) bool {
		return p.Cluster != pools[0].Cluster || (!proved(p) && len(p.strangers) > 0 && !p.OnDemand)
	})
	var doubtful []string
	for _, p := range pools {
		switch {
		case foreign(p):
		case proved(p) || !mayBeShared:
			o.groups[p.Name] = true
			own = append(own, p)
		default:
			doubtful = append(doubtful, p.Name)
		}
	}
	if doubtful != nil {
		err = fmt.Errorf("the groups %q have no node of this cluster and may be another's, so they are left alone: give each group its cluster's name, in the tag %s or the field cluster", doubtful, clusterTag)
	}
	return own, err
}
