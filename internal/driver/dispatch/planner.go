package dispatch

import "github.com/spotkv/spotkv/internal/base/wire"

// A gateway sends the first cell's planner its usage, and talks to the other gateways through it. Any such message may be lost.

// plannerQueue bounds the messages that wait each way. One question gets an answer from each gateway.
const plannerQueue = 4096

// plannerLine holds those messages.
type plannerLine struct{ out, in chan wire.Control }

// PlannerLine returns a function that sends a message and never waits, and the messages that come. Only one caller may use them.
func (d *Dispatcher) PlannerLine() (tell func(wire.Control), heard <-chan wire.Control) {
	line := &plannerLine{out: make(chan wire.Control, plannerQueue), in: make(chan wire.Control, plannerQueue)}
	d.planner.Store(line)
	return func(message wire.Control) {
		offer(line.out, message)
		d.loop.Wake()
	}, line.in
}

func offer(queue chan<- wire.Control, message wire.Control) {
	select {
	case queue <- message:
	default:
	}
}

// servePlannerLine is part of a step.
func (d *Dispatcher) servePlannerLine(frames []*wire.Frame) {
	line := d.planner.Load()
	if line == nil {
		return
	}
	for range len(line.out) {
		d.router.TellPlanner(<-line.out)
	}
	for _, f := range frames {
		for _, message := range f.Control {
			switch message.(type) {
			case *wire.Question, *wire.Audience, *wire.Answer:
				if f.Cluster == d.spec.ID {
					offer(line.in, message)
				}
			}
		}
	}
}
