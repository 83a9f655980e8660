package dispatch

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

const (
	reachInterval = 500 * time.Millisecond
	// foreignFor is how long an answer from another cluster is offered as a cause.
	foreignFor = 10 * time.Second
)

// Reach is how much of its cluster a session can reach.
type Reach struct {
	// CutOff says why no node of any cell answers, or is nil. A session that reaches
	// some cells still serves their keys.
	CutOff error
	// Nodes are some that answered lately.
	Nodes []cluster.Contact
	Calls router.Counts
	// Time is the router's.
	Time cluster.Millis
}

// reachWatch keeps the Reach, and logs what is wrong with it. All but latest
// belongs to the goroutine that is stepping.
type reachWatch struct {
	latest    atomic.Pointer[Reach]
	log       *slog.Logger
	trouble   transport.TroubleLog
	due       time.Time
	foreign   cluster.ID
	foreignAt time.Time
}

// Reach returns the state of about half a second ago.
func (d *Dispatcher) Reach() Reach { return *d.reach.latest.Load() }

// Time returns the Reach's.
func (d *Dispatcher) Time() cluster.Millis { return d.Reach().Time }

// watchReach ends a step that took some frames.
func (d *Dispatcher) watchReach(now time.Time, frames []*wire.Frame) {
	w, ours := &d.reach, d.router.Spec().ID
	for _, f := range frames {
		if ours != 0 && f.Cluster != 0 && f.Cluster != ours {
			if w.foreign != f.Cluster {
				w.log.Warn("a seed is in another cluster than the one that answered first", "theirs", f.Cluster, "ours", ours)
			}
			w.foreign, w.foreignAt = f.Cluster, now
		}
	}
	if now.Before(w.due) && ours == d.spec.ID {
		return
	}
	w.due = now.Add(reachInterval)
	lost, nodes := d.router.Reach()
	var trouble error
	switch all := len(lost) == d.router.Cells(); {
	case ours == 0:
		trouble = errors.New("no seed answers from within a cluster: check the seeds, and that `spotkv init` has been run")
	case all && now.Sub(w.foreignAt) < foreignFor:
		trouble = fmt.Errorf("no node of cluster %v answers, and a seed is in another cluster, %v: restart this process to use that one", ours, w.foreign)
	case all:
		trouble = fmt.Errorf("no node of cluster %v answers", ours)
	case len(lost) > 0:
		trouble = fmt.Errorf("no node answers in cells %d", lost)
	}
	trouble = d.network.Explain(trouble)
	w.trouble.Note(w.log, now, trouble)
	reach := &Reach{Nodes: nodes, Calls: d.router.Counts(), Time: d.router.Time()}
	if len(lost) == d.router.Cells() {
		reach.CutOff = trouble
	}
	w.latest.Store(reach)
}
