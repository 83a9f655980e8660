package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/provider"
	"github.com/spotkv/spotkv/internal/report"
	"github.com/spotkv/spotkv/internal/scenario"
)

// perform carries out the plan. A step waits only for earlier ones on the same
// machines, so a slow one does not make the rest late.
func (r *run) perform(ctx context.Context) {
	latest := map[string]chan struct{}{}
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, step := range r.plan.Steps {
		if !r.sleepUntil(ctx, step.At) {
			return
		}
		if strings.HasPrefix(step.Machines[0], scenario.PlannerPrefix) {
			step.Machines, step.Text = []string{r.planner(step.Machines[0])}, step.Text+", as the planner"
		}
		var before []chan struct{}
		done := make(chan struct{})
		for _, id := range step.Machines {
			if earlier, ok := latest[id]; ok {
				before = append(before, earlier)
			}
			latest[id] = done
		}
		wg.Go(func() {
			defer close(done)
			for _, earlier := range before {
				<-earlier
			}
			r.take(step, r.plan.Sentence(step))
		})
	}
	r.sleepUntil(ctx, r.plan.Duration)
}

func (r *run) take(step scenario.Step, sentence string) {
	event := report.Event{At: time.Since(r.report.Start), Kind: step.Kind, Text: sentence}
	r.say("* %s", sentence)
	err := r.sim.Act(step.Action)
	if err != nil {
		r.say("* not done: %v", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && provider.Missed(err) {
		event.Text += fmt.Sprintf(" (not done: %v)", err)
	} else if err != nil {
		r.failures = append(r.failures, fmt.Errorf("%s at %s: %w", step.Do, step.At, err))
	}
	at, _ := slices.BinarySearchFunc(r.report.Events, event.At, func(e report.Event, at time.Duration) int { return cmp.Compare(e.At, at) })
	r.report.Events = slices.Insert(r.report.Events, at, event)
}

// planner returns the machine behind a stand-in: the first cell's planner, as
// last seen when the stand-in was first used.
func (r *run) planner(standIn string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.planners[standIn]; !known {
		r.planners[standIn] = provider.MachineID(provider.OnDemand, 1)
		for _, m := range machinesOf(r.status) {
			if m.ID == r.status.Cells[0].Planner {
				r.planners[standIn] = m.Name
			}
		}
	}
	return r.planners[standIn]
}
