package stepper

import (
	"sync"
	"sync/atomic"
	"testing"
)

// A lost wake-up would hang this test, and two steps at once would race on seen.
func TestEveryCallIsFollowedByAStep(t *testing.T) {
	const callers, calls = 8, 2000
	var posted atomic.Int64
	var seen, running int64
	s := New(func() bool {
		if running++; running != 1 {
			t.Error("two steps at once")
		}
		seen = posted.Load()
		running--
		return seen == callers*calls
	})
	var all sync.WaitGroup
	for i := range callers {
		all.Go(func() {
			for range calls {
				posted.Add(1)
				[]func(){s.Now, s.Later}[i%2]()
			}
		})
	}
	s.Run()
	all.Wait()
	if seen != callers*calls {
		t.Errorf("stopped after %d calls", seen)
	}
}
