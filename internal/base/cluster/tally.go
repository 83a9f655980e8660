package cluster

// Standing is what a doubtful replica says of itself, as a set of flags. With
// none, its word counts for nothing. See docs/replication.md.
type Standing uint8

const (
	// Checked means that it is not blank, and has asked its cell whether its disk is old.
	Checked Standing = 1 << iota
	// Waited means that it has been doubtful for long enough to give up on absent voters, and may: it has
	// run since the cluster's founding.
	Waited
	// OldDisk means that another machine remembers a later disk than its node's.
	OldDisk
	// Resuming means that its node may yet prove its disk current, so that it needs no admission.
	Resuming
)

// Tally sorts the members that agree to something by how far they can be trusted.
type Tally struct {
	// Admitted members have forgotten nothing. Doubtful ones may have.
	Admitted, Doubtful MemberSet
	// Waited and Old are parts of Doubtful.
	Waited, Old MemberSet
}

// AddDoubtful counts the doubtful member at position i, if its standing allows.
func (t *Tally) AddDoubtful(i int, s Standing) {
	if s&Checked == 0 {
		return
	}
	t.Doubtful = t.Doubtful.With(i)
	if s&Waited != 0 {
		t.Waited = t.Waited.With(i)
	}
	if s&OldDisk != 0 {
		t.Old = t.Old.With(i)
	}
}

// Carries reports whether a tally may stand in for a quorum. Each half needs all of
// its voters, or a majority that is left when one doubtful voter is taken away.
// Voters on disks that are known to be old are taken away in either case. A lone
// doubtful voter is never enough: its disk may be from before the shard grew again.
// That holds for the only incoming voter too, which can leave the joint configuration by itself.
func (c *Config) Carries(t Tally) bool {
	if voters := c.Voting(); voters&(voters-1) == 0 {
		return t.Admitted&voters != 0
	}
	for _, half := range halves {
		count := func(set MemberSet) int {
			in, _ := c.count(set&^t.Admitted, half)
			return in
		}
		admitted, all := c.count(t.Admitted, half)
		unanimous := admitted+count(t.Doubtful) == all && 2*count(t.Old) <= all
		trusted := admitted + max(count(t.Waited)-max(count(t.Waited&t.Old), 1), 0)
		if alone := half == Incoming && all == 1; (alone || !unanimous) && 2*trusted <= all {
			return false
		}
	}
	return true
}
