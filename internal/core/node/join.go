package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	joinInterval = 200 * time.Millisecond
	// rejoinInterval is how often a member that hears few others tries its seeds.
	rejoinInterval = time.Second
	// Any member visits a seed once in so many of those intervals, times the number
	// of cells. That is how seeds replaced by empty nodes find the cluster again.
	visitSeedEvery = 20
	// greetings is how often a member pings all its seeds when it starts, to learn of any in another cluster.
	greetings = 3
	// pingEvery is how many of a waiting machine's Joins go with one Ping, whose answer shows that a seed is up.
	pingEvery = 8
	// introductionGap spaces the answers to frames that were meant for another node.
	introductionGap = 50 * time.Millisecond
	// newsOfSeedsFor is how long a seed's answer counts, when the node explains itself.
	newsOfSeedsFor = 10 * time.Second
)

// joining is a node's way into a cluster.
type joining struct {
	*site
	cells *cells

	next time.Duration
	// asked counts the rounds of asking seeds, and turn the contacts that were tried.
	asked, turn      int
	nextIntroduction time.Duration
	// seedAnsweredAt is when a seed that is in no cluster last answered, and foreignAt one in the cluster foreign.
	seedAnsweredAt, foreignAt time.Duration
	foreign                   cluster.ID
	// putOffAt is when a member last said that the node must wait for its cell, and members are others that it named.
	putOffAt time.Duration
	members  []cluster.Contact
	// retired means that it was put off since a machine of its name is retired.
	retired bool
}

func (j *joining) onPutOff(rows []cluster.CellSummary) {
	j.retired = retirementsOf(j.Self().Name, rows) != nil
	if j.putOffAt = j.now.Mono; len(rows) > 0 && len(rows[0].Contacts) > 0 {
		j.members = rows[0].Contacts
	}
}

func (j *joining) tick(applicants func() []cluster.Machine) time.Duration {
	if j.now.Mono < j.next {
		return j.next
	}
	j.next = j.now.Mono.Truncate(rejoinInterval) + rejoinInterval
	j.asked++
	switch seeds := j.options.Seeds; {
	case j.host == nil:
		// Seeds pass on who waits, perhaps in a ring. Only a new version shows that it still does.
		j.roster.Self().Version++
		j.tellSeeds(&wire.Join{Machines: applicants()})
		if len(j.members) > 0 && j.now.Mono-j.putOffAt > rejoinInterval { // the seeds may have gone
			j.out.Control(j.members[j.env.Rand.IntN(len(j.members))], &wire.Join{Machines: applicants()})
		}
		if j.asked%pingEvery == 2 {
			j.tellSeeds(&wire.Ping{})
		}
		// Thousands may wait at one seed.
		j.next = j.now.Mono + min(joinInterval+time.Duration(j.asked)*joinInterval/20, waitingFor/4)
	case j.roster.Isolated():
		j.tellSeeds(j.cells.join())
		contacts := j.cells.atlas[j.Self().Cell].Contacts
		for range min(len(contacts), cluster.BriefContacts) {
			j.out.Control(contacts[j.turn%len(contacts)], j.cells.join())
			j.turn++
		}
	case j.asked <= greetings:
		j.tellSeeds(&wire.Ping{})
	case len(seeds) > 0:
		j.visitSeedInTurn()
	}
	return j.next
}

// visitSeedInTurn visits the next seed, if that is due. Reverted machines serve old values until one
// of them visits a seed that knows better, so no seed may be left to chance. The node's id spreads the visits.
func (j *joining) visitSeedInTurn() {
	seeds := j.options.Seeds
	period := uint64(visitSeedEvery * len(j.cells.atlas))
	round := uint64(j.asked) + uint64(j.Self().ID)
	if round%period == 0 {
		j.out.Control(cluster.Contact{Addr: seeds[round/period%uint64(len(seeds))]}, j.cells.join())
	}
}

// receiveMisdirected takes a frame that is for another node or from another cluster.
// Nothing in it is acted on, but its sender is told who has this address now.
func (j *joining) receiveMisdirected(f *wire.Frame) {
	sender := cluster.Contact{ID: f.From}
	switch {
	case j.host == nil || f.Cluster == 0:
	case f.Cluster == j.spec.ID:
		// With every address dealt afresh, such frames are all that a node gets.
		if j.now.Mono >= j.nextIntroduction {
			j.nextIntroduction = j.now.Mono + introductionGap
			j.out.Control(sender, &wire.Machines{List: []cluster.Machine{j.Self()}})
			j.out.Control(sender, j.cells.query())
		}
	case f.To == 0:
		j.out.Control(sender, &wire.Pong{}) // its header names this cluster
	case f.To == j.Self().ID:
		if j.foreign != f.Cluster {
			j.env.Log.Warn("a seed is in another cluster than this node's data: check --seed and --dir",
				"theirs", f.Cluster, "ours", j.spec.ID)
		}
		j.foreign, j.foreignAt = f.Cluster, j.now.Mono
	}
}

// trouble says why this node is no working part of a cluster, or returns nil.
func (j *joining) trouble() error {
	lately := func(at time.Duration) bool { return at != 0 && j.now.Mono-at < newsOfSeedsFor }
	switch {
	case j.host == nil && lately(j.putOffAt) && j.retired:
		return fmt.Errorf("the node is not in a cluster yet: an autoscaler has retired a machine of this name, and no other can join under it for %v", cluster.RetirementLife)
	case j.host == nil && lately(j.putOffAt):
		return errors.New("the node is not in a cluster yet: the cluster has answered, and is choosing its cell")
	case j.host == nil && len(j.options.Seeds) == 0:
		return errors.New("the node is not in a cluster yet, and has no --seed: run `spotkv init`, or give it one")
	case j.host == nil && lately(j.seedAnsweredAt):
		return errors.New("the node is not in a cluster yet, and nor are the seeds that answer: run `spotkv init`, or give it a member as --seed")
	case j.host == nil:
		return fmt.Errorf("the node is not in a cluster yet: no other node answers at %q", j.options.Seeds)
	case int(j.Self().Cell) >= j.cells.atlas.Homes(j.spec): // its cell is still gathering machines
	case j.roster.Isolated() && lately(j.foreignAt):
		return fmt.Errorf("the node hears too few of its cell: its data is of cluster %v, and a seed is in another cluster, %v. To join that one, empty its --dir", j.spec.ID, j.foreign)
	case j.roster.Isolated():
		return errors.New("the node hears too few of its cell")
	case j.cells.atlas[j.Self().Cell].Leaderless && j.host.Empty() && len(j.cells.strangers()) > 0:
		return fmt.Errorf("the node hears none of the machines that held the shards of its cell, %d: bring them back, or run `spotkv recover`", j.Self().Cell)
	}
	return nil
}
