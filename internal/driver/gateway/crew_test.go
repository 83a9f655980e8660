package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/driver/threads"
)

// The bubble also fails if a worker outlives its dismissal.
func TestTheCrewServesEachClientAfterItsLastEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, events = 100, 200
		var pending [clients]atomic.Int64
		var serving atomic.Int64
		w := &crew{serve: func(round []*client) {
			if at := int(serving.Add(1)); at > threads.Processors() || len(round) > roundClients {
				t.Errorf("%d workers at once, one with %d clients", at, len(round))
			}
			for _, c := range round {
				pending[c.id].Store(0)
			}
			serving.Add(-1)
		}}
		for _, phase := range []string{"at work", "dismissed"} {
			for id := range int64(clients) {
				go func() {
					c := &client{id: id}
					for range events {
						pending[id].Add(1)
						w.add(c)
					}
				}()
			}
			synctest.Wait()
			for id := range pending {
				if n := pending[id].Load(); n > 0 {
					t.Errorf("%s: client %d is left with %d events", phase, id, n)
				}
			}
			w.dismiss()
		}
	})
}
