package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDelayedItemsShareAWakeUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := queue[int]{wake: make(chan struct{}, 1)}, time.Now()
		expect := func(items int, at time.Duration) {
			t.Helper()
			<-q.wake
			if got := q.takeAll(); len(got) != items || time.Since(began) != at {
				t.Fatalf("%v after %v", got, time.Since(began))
			}
		}
		q.pushWithin(1, time.Second)
		time.Sleep(time.Second / 2)
		q.pushWithin(2, time.Second)
		expect(2, time.Second)
		q.pushWithin(3, time.Second)
		q.push(4)
		expect(2, time.Second)
	})
}
