package backup

import (
	"context"
	"math/rand/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// This file restores one part of a backup, in the command or on a node.

const (
	// copiesMade is how many machines each restored byte goes to: the voters and the standby.
	copiesMade = 6
	// gentleWeight replaces command.RestoreWeight beside other traffic, which waits behind each write.
	gentleWeight = 16 << 10
)

// loadOrder is what a node must know of a restore. The command keeps its note and its seals.
type loadOrder struct {
	Existing Existing
	Match    [][]byte
	Marks    uint64
	// Compare is the pass that writes nothing.
	Compare bool
	Resumed bool
	// Again means that another node may have done some of the part.
	Again  bool
	Hashes Hashes `cbor:",omitempty"`
	Tokens bool   `cbor:",omitempty"`
	Lease  uint64 `cbor:",omitempty"`
}

// pass is one reading of a backup's files.
type pass int

const (
	comparePass pass = iota
	// All tokens come before any key, or a repeat could apply a request again whose keys are in another shard than its token.
	tokensPass
	keysPass
)

func (l *loadOrder) pass() pass {
	switch {
	case l.Compare:
		return comparePass
	case l.Tokens:
		return tokensPass
	}
	return keysPass
}

// load makes one pass over a part.
func (r *restore) load(ctx context.Context, from Storage, p *part, what pass) error {
	b, position := batch{owners: r.to.Map(), send: r.write, limit: r.batchWeight}, uint64(0)
	if what == comparePass {
		b.send = r.expect
	}
	err := r.read(ctx, from, p, func(e command.Entry) error {
		if e.Offset == 0 {
			position++
		}
		switch token := e.Kind == command.TokenEntry; {
		case !r.takes(&e), e.Kind == command.ScriptEntry && what == comparePass, token != (what == tokensPass):
			return nil
		case e.Kind == command.ScriptEntry:
			return r.loadScript(ctx, &e)
		case what == tokensPass:
			return b.add(ctx, item{Entry: e, part: uint64(p.Shard)})
		case token && len(r.Match) > 0:
			e.Doubt()
		}
		return b.add(ctx, item{e, uint64(p.Shard), position})
	})
	if err != nil {
		return err
	}
	return b.flush(ctx)
}

// hasty reports whether the nodes need not spare their requests: a cluster that was empty has none yet.
func (r *restore) hasty() bool { return r.existing == Refuse }

// pacesWrites reports whether a task belongs on its shard's leader. A node can pace only its own link, and the copies leave by the leader's.
func (t *task) pacesWrites() bool { return t.Load != nil && !t.Load.Compare && !t.Hasty }

// delegate is load on a node that holds the first of the part's hashes.
func (r *restore) delegate(ctx context.Context, p *part, hashes cluster.HashRange, what pass) error {
	if err := cluster.Cover(r.to.Map, hashes, func(shard cluster.Range) error { return r.enter(ctx, shard.HashRange) }); err != nil {
		return err
	}
	if what != comparePass {
		if err := r.renew(ctx); err != nil {
			return err
		}
		if err := r.crew.pace.wait(ctx, int(p.Bytes)); err != nil {
			return err
		}
	}
	tries := 0
	var done *outcome
	err := r.leased(ctx, func(lease uint64) (err error) {
		done, err = r.crew.runNear(ctx, r.to.Map().ShardOf(hashes.First), func() *task {
			tries++
			return &task{Hasty: r.hasty(), Part: p, Load: &loadOrder{
				Existing: r.existing, Match: command.Words(r.Match...), Marks: r.note.marks, Resumed: r.resumed, Again: tries > 1,
				Compare: what == comparePass, Tokens: what == tokensPass, Hashes: r.Hashes, Lease: lease,
			}}
		}, listener{refused: r.noteRefusal})
		return err
	})
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tally.Add(done.Tally)
	return nil
}

// carryOut is the node's end of delegate.
func (l *loadOrder) carryOut(ctx context.Context, from Storage, p *part, to Cluster, o Options, pace paceFunc) (outcome, error) {
	for _, pattern := range l.Match {
		o.Match = append(o.Match, string(pattern))
	}
	r := newRestore(to, l.Existing, o)
	r.pace = func(ctx context.Context, bytes int) error { return pace(ctx, copiesMade*bytes) }
	r.delegated, r.again, r.resumed, r.note.marks, r.run = true, l.Again, l.Resumed, l.Marks, rand.Uint64()|1
	r.Hashes, r.lease.id, r.lease.ready = l.Hashes, l.Lease, true
	if !r.hasty() {
		r.batchWeight = gentleWeight
	}
	err := r.load(ctx, from, p, l.pass())
	return outcome{Tally: r.tally}, err
}
