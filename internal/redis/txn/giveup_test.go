package txn

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/core/router"
)

// away holds every call until it is given up.
type away struct {
	Backend
	calls []router.Call
}

func (b *away) Submit(calls ...router.Call) { b.calls = append(b.calls, calls...) }

func (b *away) GiveUp(t *router.Ticket) {
	for _, call := range b.calls {
		if call.Ticket == t {
			go call.Done(router.Result{Err: errLeft})
		}
	}
}

func TestARequestThatIsGivenUpLeavesNoCallsWaiting(t *testing.T) {
	for _, name := range []string{"mget", "del"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 16)
			c := New(&away{Backend: w.cluster}, w.options)
			s := c.NewStream()
			var err error
			s.Run([]Request{one(append([]string{name}, w.keysApart(3)...)...)}, func(results []Result) { err = results[0].Err })
			s.GiveUp()
			if synctest.Wait(); !errors.Is(err, router.ErrNotApplied) {
				t.Errorf("%s has ended with %v", name, err)
			}
			if len(c.refusing.until) > 0 {
				t.Error("a shard is blamed")
			}
		})
	}
}
