package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// maxClaims bounds the nodes whose last claim a witness remembers.
	maxClaims = 1024
	// saveProgressWithin is how long other nodes' progress may stay unsaved. It
	// changes all the time, and an older figure only shows up fewer old disks.
	saveProgressWithin = 30 * time.Second
)

// testimony is what a node remembers of others' disks. It is stored with its identity.
type testimony struct {
	// OnOld has what nodes reported from disks marked as old. It is kept from
	// the rest, so that the right disk can still be put back.
	Progress progressTable
	OnOld    progressTable `cbor:",omitempty"`
	// Claims has each node's last granted claim. None is granted at or below
	// Floor, the latest batch of any that was forgotten.
	Claims map[cluster.NodeID]wire.Claim
	Floor  uint64
}

// progress is the batch that a node last reported, and the latest from any of its other runs.
type progress struct {
	_                   struct{} `cbor:",toarray"`
	Run, Batch, Earlier uint64
}

type progressTable map[cluster.NodeID]progress

// hear takes in a report, and returns the latest batch that the sender's disk should have held at its start.
// A mere question changes nothing. One that came late from an earlier run would otherwise
// have the present run's own batches held against its disk.
func (t *testimony) hear(node cluster.NodeID, p *wire.Progress) uint64 {
	earlier, table := t.Progress[node].before(p.Run), &t.Progress
	if p.Old {
		earlier, table = max(earlier, t.OnOld[node].before(p.Run)), &t.OnOld
	}
	if !p.Ask {
		table.note(node, p.Run, p.Batch)
	}
	return earlier
}

// before returns the latest batch of the runs other than one.
func (p progress) before(run uint64) uint64 {
	if p.Run == run {
		return p.Earlier
	}
	return max(p.Earlier, p.Batch)
}

func (t *progressTable) note(node cluster.NodeID, run, batch uint64) {
	p := (*t)[node]
	if p.Run != run {
		p = progress{Run: run, Earlier: p.before(run)}
	}
	if p.Batch = max(p.Batch, batch); *t == nil {
		*t = progressTable{}
	}
	(*t)[node] = p
}

// grant reports whether a claim is the first on its stop. A repeat is granted again.
func (t *testimony) grant(node cluster.NodeID, claim wire.Claim) bool {
	last, known := t.Claims[node]
	if known && claim == last {
		return true
	}
	if claim.Batch <= max(last.Batch, t.Floor) {
		return false
	}
	if t.Claims == nil {
		t.Claims = map[cluster.NodeID]wire.Claim{}
	}
	if t.Claims[node] = claim; len(t.Claims) > maxClaims {
		oldest := slices.MinFunc(slices.Collect(maps.Keys(t.Claims)), func(a, b cluster.NodeID) int {
			return cmp.Or(cmp.Compare(t.Claims[a].Batch, t.Claims[b].Batch), cmp.Compare(a, b))
		})
		t.Floor = max(t.Floor, t.Claims[oldest].Batch)
		delete(t.Claims, oldest)
	}
	return true
}

// witness is a node's part in the inquiries of others.
type witness struct {
	*site
	keeper    *keeper
	testimony testimony
}

// onProgress is testimony.hear, for a report that counts.
func (w *witness) onProgress(from cluster.NodeID, p *wire.Progress) uint64 {
	if peer := w.roster.Get(from); !p.Ask && (peer == nil || uint64(peer.Boot) != p.Run) {
		return 0 // it may be a twin that has been outbid
	}
	if !p.Ask && w.keeper.progressDue == 0 {
		w.keeper.progressDue = w.now.Mono + saveProgressWithin
	}
	return w.testimony.hear(from, p)
}

func (w *witness) onClaim(from cluster.NodeID, claim *wire.Claim, unproved bool) {
	switch {
	case !w.testimony.grant(from, *claim):
		w.tell(from, &wire.ClaimReply{Claim: *claim})
	case w.keeper.saving < 2: // or the claimant asks again
		w.keeper.save(func() { w.tell(from, &wire.ClaimReply{Claim: *claim, Granted: true, Unproved: unproved}) })
	}
}

// current leaves out the progress of machines that the cell has forgotten.
func (w *witness) current() testimony {
	forgotten := func(id cluster.NodeID, _ progress) bool { return w.roster.Get(id) == nil }
	maps.DeleteFunc(w.testimony.Progress, forgotten)
	maps.DeleteFunc(w.testimony.OnOld, forgotten)
	return w.testimony
}
