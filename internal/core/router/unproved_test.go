package router

import "testing"

func TestAnUnprovedReadAsksOneVoter(t *testing.T) {
	w := pollWorld(t)
	read := func() (result Result, requests int) {
		before := len(w.requests)
		w.step(func() {
			w.router.Submit(Call{Tag: 1, Unproved: true, Body: []byte("body"), Done: func(r Result) { result = r }})
		})
		w.run(50 * ms)
		return result, len(w.requests) - before
	}
	if result, requests := read(); result.Body == nil || requests != 1 {
		t.Errorf("it got %+v by %d requests", result, requests)
	}
	w.dead[3], w.dead[4] = true, true
	if result, _ := read(); result.Body == nil {
		t.Errorf("with its own zone dead it got %+v", result)
	}
}

func TestABriefReadIsServedByItsLeader(t *testing.T) {
	w := pollWorld(t)
	var got Result
	w.step(func() { w.router.Submit(Call{Brief: true, Body: []byte("body"), Done: func(r Result) { got = r }}) })
	if w.run(w.delay); len(got.Body) != 1 || got.Body[0] != byte(w.leader) || len(w.requests) != 3 {
		t.Errorf("it got %+v by %d requests", got, len(w.requests))
	}
}
