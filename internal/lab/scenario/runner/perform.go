package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/scenario"
)

// lateAfter is the delay of a step that is worth reporting.
const lateAfter = time.Second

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
			step.Machines, step.Text = []string{r.resolve(step.Machines[0])}, step.Text+", as the planner"
		}
		sentence := r.plan.Sentence(step)
		step.Machines = slices.DeleteFunc(slices.Clone(step.Machines), func(id string) bool { return !r.local[id] })
		if len(step.Machines) == 0 && r.opts.Boxes.Index > 0 {
			continue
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
			r.take(step, sentence)
		})
	}
	r.sleepUntil(ctx, r.plan.Duration)
}

func (r *run) take(step scenario.Step, sentence string) {
	event := report.Event{At: time.Since(r.report.Start), Kind: step.Kind, Text: sentence}
	r.say("* %s", sentence)
	var err error
	if len(step.Machines) > 0 && step.Do != scenario.HotKey && step.Do != scenario.Rate {
		err = r.act(step.Action)
	}
	if step.Do == provider.Backup && len(step.Machines) > 0 && err == nil {
		took := (time.Since(r.report.Start) - event.At).Seconds()
		event.Text += fmt.Sprintf(", which took %.0f s", took)
		r.say("* the backup took %.0f s", took)
	}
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
	// The first box records the whole timetable, and the others only where they left it.
	if late := event.At - step.At; r.opts.Boxes.Index > 0 && late > lateAfter {
		event.Text += fmt.Sprintf(" (%.1f s late on box %d)", late.Seconds(), r.opts.Boxes.Index)
	} else if r.opts.Boxes.Index > 0 && err == nil {
		return
	}
	at, _ := slices.BinarySearchFunc(r.report.Events, event.At, func(e report.Event, at time.Duration) int { return cmp.Compare(e.At, at) })
	r.report.Events = slices.Insert(r.report.Events, at, event)
}

// act tells the traffic of gateways that are restarted, whose connections may fail.
func (r *run) act(action provider.Action) error {
	for _, m := range r.lastMachines() {
		if action.Do == provider.Restart && m.Role == provider.Gateway && slices.Contains(action.Machines, m.ID) {
			defer r.generator.Restarting(m.Addr)()
		}
	}
	return r.sim.Act(action)
}

// resolve returns the machine behind a stand-in: the first cell's planner, as
// last seen when the stand-in was first used. Any other id stands for itself.
func (r *run) resolve(standIn string) string {
	if !strings.HasPrefix(standIn, scenario.PlannerPrefix) {
		return standIn
	}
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
