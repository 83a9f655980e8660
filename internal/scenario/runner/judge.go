package runner

import (
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/provider"
	"github.com/spotkv/spotkv/internal/report"
)

// judge fills in the fleet's side of the report, and judges it.
func (r *run) judge() error {
	snapshot, err := r.sim.Snapshot()
	if err != nil {
		return err
	}
	rep := r.report
	if rep.Shaped = r.sim.Unshaped == ""; rep.Shaped {
		held := map[string]int64{}
		for _, m := range machinesOf(r.calm) {
			held[m.Name] += m.Bytes
		}
		rep.CopyBound = r.plan.CopyBound(held)
	} else {
		rep.Notes = append(rep.Notes, "This was "+r.sim.Unshaped+".")
	}
	for _, m := range machinesOf(r.status) {
		up := slices.ContainsFunc(snapshot.Machines, func(p provider.Machine) bool { return p.ID == m.Name && p.State == provider.Up })
		if up && !m.Silent && !m.Gone {
			rep.Machines = append(rep.Machines, report.Machine{
				Name: m.Name, Pool: string(m.Pool), OnDemand: m.OnDemand, Replicas: m.Replicas, Leaders: m.Leaders, Bytes: m.Bytes, Load: m.Load,
			})
		}
	}
	countLostMajorities(rep)
	for _, exit := range snapshot.Exits {
		if exit.Tampered {
			rep.Notes = append(rep.Notes, "After its disk was damaged, "+exit.String())
		} else {
			rep.Crashes = append(rep.Crashes, exit.String())
		}
	}
	rep.Judge(r.Limits)
	return nil
}

// countLostMajorities counts the shards that went unavailable once a machine
// was lost and never served again, since a lost majority waits for an operator.
func countLostMajorities(rep *report.Report) {
	lost := math.MaxInt
	for _, sample := range slices.Backward(rep.Samples) {
		if sample.Shards != nil && sample.Machines[string(provider.Gone)] > 0 {
			lost = min(lost, sample.Shards.Unavailable)
			sample.Shards.MajorityLost = lost
		}
	}
}
