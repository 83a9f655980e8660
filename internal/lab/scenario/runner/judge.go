package runner

import (
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

// countLostVoters asks where the shards are at the end, which is soon enough:
// one that has lost its majority cannot change its voters.
func (r *run) countLostVoters() {
	gone := r.reclaimed()
	if len(gone) == 0 || r.opts.Boxes.Index > 0 {
		return
	}
	lost, err := r.sim.LostMajorities(gone)
	if err != nil {
		r.report.Notes = append(r.report.Notes, fmt.Sprintf("Lost majorities were counted only from the shards that stayed unavailable: %v.", err))
	}
	for _, sample := range slices.Backward(r.report.Samples) {
		if sample.Shards != nil {
			sample.Shards.MajorityLost = lost
			return
		}
	}
}

func (r *run) reclaimed() (ids []string) {
	for _, step := range r.plan.Steps {
		if step.Do == provider.Destroy {
			for _, id := range step.Machines {
				ids = append(ids, r.resolve(id))
			}
		}
	}
	return ids
}

// part fills in the fleet's side of the report.
func (r *run) part() (*report.Part, error) {
	snapshot, err := r.sim.Snapshot()
	if err != nil {
		return nil, err
	}
	rep := r.report
	part := &report.Part{Box: r.opts.Boxes.Index, Boxes: r.opts.Boxes.Count(), Report: rep, Limits: r.Limits}
	if rep.Shaped = r.sim.Unshaped == ""; !rep.Shaped {
		rep.Notes = append(rep.Notes, "This was "+r.sim.Unshaped+".")
	}
	for _, m := range snapshot.Machines {
		if m.State == provider.Up {
			part.Up = append(part.Up, m.ID)
		}
	}
	for _, exit := range snapshot.Exits {
		if exit.Tampered {
			rep.Notes = append(rep.Notes, "After its disk was damaged, "+exit.String())
		} else {
			rep.Crashes = append(rep.Crashes, exit.String())
		}
	}
	if r.opts.Timesheets {
		box := report.BoxSheet{Stolen: rep.Stolen.Mean(), Idle: r.idle}
		box.Requests = traffic.Sum(rep.Traffic.Seconds).Served
		rep.Boxes = []report.BoxSheet{box}
	}
	if part.Box == 0 {
		r.describeNodes()
	}
	return part, nil
}

// describeNodes adds what the cluster said that its nodes held, before and after.
func (r *run) describeNodes() {
	rep, held, gone := r.report, map[string]int64{}, r.reclaimed()
	if r.calm != nil && !provider.Healthy(r.calm) {
		rep.Notes = append(rep.Notes, fmt.Sprintf("Only %d of %d shards were healthy before the first event.", r.calm.Shards.Healthy, r.calm.Shards.Total))
	}
	if r.calm != nil && r.Standbys() && r.calm.Shards.Standbys < r.calm.Shards.Total {
		rep.Notes = append(rep.Notes, fmt.Sprintf("Before the first event only %s.", r.calm.StandbysText()))
	}
	for _, m := range machinesOf(r.calm) {
		held[m.Name] += m.Bytes
		if slices.Contains(gone, m.Name) {
			rep.LostReplicas, rep.LostBytes = rep.LostReplicas+m.Replicas, rep.LostBytes+m.Bytes
		}
	}
	if rep.Shaped {
		rep.CopyBound = r.plan.CopyBound(held)
	}
	for _, m := range machinesOf(r.status) {
		if !m.Silent && !m.Gone {
			rep.Machines = append(rep.Machines, report.Machine{
				Name: m.Name, Pool: string(m.Pool), OnDemand: m.OnDemand, Replicas: m.Replicas, Leaders: m.Leaders, Bytes: m.Bytes, Load: m.Load,
			})
		}
	}
}
