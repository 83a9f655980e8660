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

// Two requests wait as one train for a key that a third holds. One is given up meanwhile, when there is no carrier to tell.
func TestATrainGoesWithoutAMemberThatWasGivenUpInTheYard(t *testing.T) {
	for leaver := 1; leaver <= 2; leaver++ {
		synctest.Test(t, func(t *testing.T) {
			w := newTimedWorld(t, 8)
			w.delay()
			k := w.keysApart(4)
			shared, own := k[0], k[1:]
			var ends []chan error
			for i, key := range own {
				s, end := w.NewStream(), make(chan error, 1)
				s.Run([]Request{one("mset", shared, "v", key, "v")}, func(r []Result) { end <- r[0].Err })
				if ends = append(ends, end); i == leaver {
					s.GiveUp()
				}
			}
			for i, end := range ends {
				if err := <-end; i == leaver && !errors.Is(err, router.ErrNotApplied) {
					t.Errorf("a member that had left was carried, and ended with %v", err)
				} else if i != leaver && err != nil {
					t.Errorf("request %d has ended with %v", i, err)
				}
			}
			if w.Counts().Carried < 2 {
				t.Errorf("the two shared no train: %+v", w.Counts())
			}
			w.want(one("exists", own[leaver]), "0")
			w.want(one("exists", own[0], own[1], own[2]), "2")
			w.atRest()
		})
	}
}
