package router

import (
	"testing"
	"time"
)

func TestACommandThatWaitedThroughAnOutageGetsNoHoldOfItsOwn(t *testing.T) {
	w := newWorld(t, 1)
	after := func(waited time.Duration) *ended {
		e, start := &ended{}, w.now
		w.step(func() {
			w.router.Submit(Call{Waited: waited, Body: []byte("read"), Done: func(r Result) { *e = ended{r, true, w.now - start} }})
		})
		return e
	}
	for _, m := range w.machines {
		w.dead[m.ID] = true
	}
	first := w.submit(0, true)
	w.run(DefaultHold + 100*ms)
	if !first.done || first.Err == nil {
		t.Fatalf("the first call ended as %+v", first)
	}
	clear(w.dead)
	behind, fresh := after(time.Second), after(ms)
	w.run(DefaultHold)
	behind.want(t, ErrNotApplied, ms)
	fresh.want(t, nil, DefaultHold)

	recovered := after(time.Minute)
	w.run(time.Second)
	recovered.want(t, nil, time.Second)
}
