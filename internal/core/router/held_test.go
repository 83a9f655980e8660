package router

import (
	"testing"
	"time"
)

func TestAResultSaysHowLongItsCallWaitedForTheWindow(t *testing.T) {
	w := newCrowd(1, 2000)
	var results []Result
	for range 8000 {
		w.routers[0].Submit(Call{Write: true, Body: []byte("x"), Done: func(r Result) { results = append(results, r) }})
	}
	w.run(2*DefaultHold, nil)
	var served, refused time.Duration
	for _, r := range results {
		if r.Err == nil {
			served = max(served, r.Held)
		} else {
			refused = max(refused, r.Held)
		}
	}
	if results[0].Held != 0 || served < DefaultHold/2 || refused != overloadWait {
		t.Errorf("the first was held for %v, a served one for up to %v, and a refused one for up to %v", results[0].Held, served, refused)
	}
}
