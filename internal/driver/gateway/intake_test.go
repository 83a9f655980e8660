package gateway

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// jammed is a cluster whose calls all wait for a window, until it is opened.
type jammed struct {
	*commandtest.Cluster
	opened chan struct{}
}

func (j jammed) Submit(calls ...router.Call) {
	for _, call := range calls {
		go func() {
			<-j.opened
			j.Cluster.Submit(call)
		}()
	}
}

func TestAGrowingCrowdOfPipelinesIsTurnedAwayAndThenServedAgain(t *testing.T) {
	cluster := jammed{commandtest.NewCluster(16), make(chan struct{})}
	const pairs = 32
	var waits atomic.Uint64
	addr, _ := start(t, cluster, Options{Hold: patient, Waits: func() uint64 { return waits.Add(1) }})
	var waiting []*peer
	var refused *peer
	for refused == nil {
		if len(waiting) == 8000 {
			close(cluster.opened)
			t.Fatal("none was refused")
		}
		p := dial(t, addr)
		p.send(slices.Repeat([]string{"get a", "get b"}, pairs)...)
		_ = p.SetReadDeadline(time.Now().Add(time.Millisecond))
		first := make([]byte, 1)
		if n, _ := p.Read(first); n > 0 {
			refused, p.unread = p, first
		}
		_ = p.SetReadDeadline(time.Now().Add(patient))
		waiting = append(waiting, p)
	}
	refused.expect(slices.Repeat([]string{"-NOTAPPLIED the cluster is overloaded"}, 2*pairs)...)
	close(cluster.opened)
	if waiting[0].read().Err() != nil {
		t.Error("the first was not served")
	}
	eventually(t, "the refused connection is served", func() bool {
		refused.send(slices.Repeat([]string{"set a 1", "set b 1"}, pairs)...)
		served := true
		for range 2 * pairs {
			served = refused.read().Err() == nil && served
		}
		return served
	})
}
