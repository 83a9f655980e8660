package server

import (
	"cmp"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/node"
)

// notices merges the cloud's word with a request to terminate, and keeps both
// for a node that starts afresh.
type notices struct {
	mu sync.Mutex
	// These are deadlines, or zero. At most one of terminate and restart is set.
	cloud, terminate, restart time.Time
	atRisk                    bool
	// dated is the cloud's node.Notice.At, and behind its Behind.
	dated  cluster.Millis
	behind bool
	// changed is called after each change.
	changed func()
}

func (n *notices) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if change(); n.changed != nil {
		n.changed()
	}
}

// current returns the notice to give a node, and when it must stop, if it must.
func (n *notices) current() (notice node.Notice, stopAt time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	notice.AtRisk = n.atRisk || !n.restart.IsZero() // which sheds leadership and nothing else
	notice.At, notice.Final, notice.Reclaimed = n.dated, !n.terminate.IsZero(), !n.cloud.IsZero()
	notice.Behind, notice.Stopping = n.behind, !n.restart.IsZero()
	for _, deadline := range []time.Time{n.cloud, n.terminate} {
		if left := max(time.Until(deadline), 0); !deadline.IsZero() && (!notice.Doomed || left < notice.Left) {
			notice.Doomed, notice.Left = true, left
		}
	}
	return notice, cmp.Or(n.terminate, n.restart)
}

func (n *notices) restarting() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.restart.IsZero()
}

// Notify passes on the cloud's latest word. Any goroutine may call it.
func (s *Server) Notify(notice node.Notice) {
	n := &s.notices
	n.update(func() {
		n.behind = notice.Behind
		if n.cloud, n.dated, n.atRisk = (time.Time{}), notice.At, notice.AtRisk; notice.Doomed {
			n.cloud = time.Now().Add(notice.Left)
		}
	})
}

// Terminate gives the node a notice that cannot be withdrawn. Run returns once
// the node holds no replica, or the time is up. Any goroutine may call it.
func (s *Server) Terminate(left time.Duration) {
	n := &s.notices
	n.update(func() {
		if n.terminate.IsZero() && n.restart.IsZero() {
			n.terminate = time.Now().Add(left)
		}
	})
}

// StepDown is for a node that will be back in moments with its data, and so
// keeps its replicas. Run returns once it leads no shard, or the time is up.
func (s *Server) StepDown(left time.Duration) {
	n := &s.notices
	n.update(func() {
		if n.terminate.IsZero() && n.restart.IsZero() {
			n.restart = time.Now().Add(left)
		}
	})
}
