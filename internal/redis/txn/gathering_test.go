package txn

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Four gateways have four clients each, which send wide requests on the same keys and one of their own, and think for a moment between them.
func TestACrowdedTrainWaitsForTheLastOnesClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, each = 4, 10
		w := newTimedWorld(t, 64)
		w.delay()
		w.fixOrder(0)
		keys := w.keysApart(3 * fewReads)
		var group sync.WaitGroup
		var all []*Coordinator
		for g := range 4 {
			other := w.anotherGateway(2 + g)
			all = append(all, other.Coordinator)
			for client := range clients {
				request := one(append([]string{"del", fmt.Sprint("{", keys[0], "}", client)}, keys...)...)
				group.Go(func() {
					for range each {
						other.value(request)
						time.Sleep(50 * time.Microsecond)
					}
				})
			}
		}
		group.Wait()
		for _, c := range all {
			if trains := c.Counts().Committed; trains > each*3/2 {
				t.Errorf("%d requests of each client took %d trains", each, trains)
			}
		}
		w.atRest()
	})
}

// Narrow trains go round the shards, so that each is visited every few milliseconds.
func TestCommitsRideWhereTrainsAreFrequent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trains, width = 400, 4
		w := newTimedWorld(t, 32)
		k, writes := w.keysApart(32), w.delay()
		w.fixOrder(0)
		for i := range trains {
			w.value(one(append([]string{"del"}, k[i*width%len(k):][:width]...)...))
		}
		if writes.Load() > trains*2*width {
			t.Errorf("they took %d writes", writes.Load())
		}
		w.atRest()
	})
}
