package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// stuckCopier records the sources of copies, none of which ends unless it is cancelled.
type stuckCopier struct{ sources []cluster.NodeID }

func (c *stuckCopier) Fetch(source cluster.Machine, _ wire.CopyRequest, done func(Copy, error)) (cancel func()) {
	c.sources = append(c.sources, source.ID)
	return func() { done(Copy{}, errors.New("cancelled")) }
}

func TestOnlyAYoungCopyLeavesASourceThatItsLeaderHasGivenUp(t *testing.T) {
	for age, want := range map[time.Duration][]cluster.NodeID{youngCopy / 4: {2, 3}, 2 * youngCopy: {2}} {
		w, copier := &seedWorld{}, &stuckCopier{}
		env := Env{Network: w, Disk: w, Copier: copier, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
		n, err := New(Options{Machine: cluster.Machine{Pool: "1"}, Memory: budget.ForNode(32 << 20)}, env, stoppedDisk(), cluster.Now{Mono: time.Second, Wall: epoch})
		if err != nil {
			t.Fatal(err)
		}
		for _, source := range []cluster.NodeID{2, 3} {
			n.onFetch(source, &wire.Fetch{Replica: 9, Sources: []cluster.NodeID{source}})
			n.tickFetches()
			n.now.Mono += age
		}
		if !slices.Equal(copier.sources, want) {
			t.Errorf("after %v the sources are %v, want %v", age, copier.sources, want)
		}
	}
}
