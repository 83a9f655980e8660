package runner

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/lab/loadgen"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/scenario"
)

// Boxes never talk to each other. They keep to one timetable instead: load the
// data before Options.Start, send for the scenario's longest time, and keep their
// machines up for Options.Linger more, while all read back.

// lull is the pause before reading back, which loads the fleet all it can. The
// last requests and the last status of every box belong before that.
const lull = 5 * time.Second

// deal returns this box's share of the machines that are there at the start.
func (r *run) deal() []provider.Spec {
	boxes := &r.opts.Boxes
	boxes.Roster, boxes.Founders = r.plan.Roster, r.Fleet.Nodes()+r.Fleet.OnDemand
	r.local = boxes.Local()
	return slices.DeleteFunc(slices.Clone(r.plan.Machines), func(m provider.Spec) bool { return !r.local[m.ID] })
}

// polls reports whether this box asks for the status. The first does it for
// all, unless an event is aimed at the planner, which any box may hold.
func (r *run) polls() bool {
	return r.opts.Boxes.Index == 0 || slices.ContainsFunc(r.plan.Steps, func(s scenario.Step) bool {
		return strings.HasPrefix(s.Machines[0], scenario.PlannerPrefix)
	})
}

// awaitGateways returns once this box's gateways answer, which each does when it has connected to the cluster.
func (r *run) awaitGateways(ctx context.Context) error {
	for _, addr := range r.sim.Gateways {
		if err := awaitGateway(ctx, addr); err != nil {
			return err
		}
	}
	return nil
}

func awaitGateway(ctx context.Context, addr string) error {
	const poll = time.Second
	for {
		conn, err := loadgen.Dial(ctx, new(net.Dialer).DialContext, addr, "", 64)
		if err == nil {
			_ = conn.SetDeadline(time.Now().Add(poll)) // the next call would fail too
			conn.Command(1, "PING")
			if err = conn.Flush(); err == nil {
				_, err = conn.Receive()
			}
			conn.Close()
		}
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for the gateway to find the cluster: %w", err)
		case <-time.After(poll):
		}
	}
}

// preparing returns a context that ends when a box must be ready.
func (r *run) preparing(ctx context.Context) (context.Context, context.CancelFunc) {
	if !r.opts.Boxes.Several() {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, r.opts.Start.Add(-headStart))
}

// trafficEnds is when several boxes stop sending.
func (r *run) trafficEnds() time.Duration { return r.plan.Duration + r.HealWithin }

// sending returns a context that ends with the traffic, however long this box's last sample takes.
func (r *run) sending(ctx context.Context) (context.Context, context.CancelFunc) {
	if !r.opts.Boxes.Several() {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, r.opts.Start.Add(r.trafficEnds()))
}

// linger saves this box's part, and keeps its machines up for the boxes that are still reading back.
func (r *run) linger(ctx context.Context, part *report.Part) error {
	until := r.trafficEnds() + lull + r.opts.Linger
	if r.report.Traffic.Unread > 0 && time.Since(r.report.Start) > until {
		r.report.Notes = append(r.report.Notes, "Some boxes stopped while others were still reading back: raise --linger.")
	}
	if err := r.opts.Save(part); err != nil {
		return err
	}
	r.say("Staying up until %.0fs, for the other boxes", until.Seconds())
	r.sleepUntil(ctx, until)
	return nil
}
