package admin

import (
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// FewShardsPerMachine is the number below which data and load cannot be spread evenly.
const FewShardsPerMachine = 10

// advise says what only an operator can do about a status.
func (s *Status) advise(heard []cluster.CellID) (advice []string) {
	for _, cell := range s.Cells {
		if s.cutOff(cell) {
			advice = append(advice, fmt.Sprintf("The planner of cell %d hears no more than half of the machines that it knows, so the cell may have gone on without it. "+
				"If any machine runs that is not listed here, give it as a --seed too, before you believe what follows.", cell.Cell))
		}
	}
	if s.Shards.Unavailable > 0 && slices.ContainsFunc(s.Machines, func(m wire.MachineStatus) bool { return !m.Silent && m.Copy() }) {
		advice = append(advice, "The machines marked `copy` run on copied or moved disks, which elect no leader by themselves. "+
			"Start the originals, or if those will never run again, restart these once with --trust-copy. "+
			"If that would cost them their disks, as a new pod does, run `spotkv recover` instead.")
	}
	if s.Stuck > 0 && len(s.Troubles) > 0 && !slices.ContainsFunc(s.Troubles, func(t wire.Trouble) bool { return t.Command != "" }) {
		advice = append(advice, fmt.Sprintf("%d of %d shards cannot elect a leader. The worst shards say why.", s.Stuck, s.Shards.Total))
	} else if s.Stuck > 0 {
		remedy := "Every machine answers, so give any that has returned on an old or empty disk its later disk"
		if len(s.Machines) == 0 || slices.ContainsFunc(s.Machines, func(m wire.MachineStatus) bool { return m.Silent && !m.Fenced }) ||
			slices.ContainsFunc(s.Cells, func(c CellStatus) bool { return c.Silent() }) {
			remedy = "Bring back the silent machines"
		}
		if slices.ContainsFunc(s.Machines, func(m wire.MachineStatus) bool { return m.Fenced }) {
			remedy = "If a `recover` was cut short, they wait until it is run again. " + remedy
		}
		advice = append(advice, fmt.Sprintf("%d of %d shards cannot elect a leader. %s. If that cannot be done, or does not help, "+
			"run `%s`, first with --dry-run.", s.Stuck, s.Shards.Total, remedy, wire.RecoverCommand))
	}
	for _, cell := range s.Cells {
		if cell.Silent() && slices.Contains(heard, cell.Cell) {
			advice = append(advice, fmt.Sprintf("Machines of cell %d answer, but not its planner, so its %d shards count as unavailable though they may serve. "+
				"Ask again: a planner that is dead is replaced within seconds.", cell.Cell, cell.Shards.Total))
		} else if cell.Silent() {
			advice = append(advice, fmt.Sprintf("Cell %d does not answer, so its %d shards count as unavailable. If its machines run, check the way to them. If all its machines are lost, start new ones "+
				"and run `%s`, which recreates those shards empty.", cell.Cell, cell.Shards.Total, wire.RecoverCommand))
		}
	}
	spot, zones := 0, map[cluster.ZoneID]bool{}
	for i := range s.Machines {
		if m := &s.Machines[i]; stayingSpot(m) {
			spot, zones[m.Zone] = spot+1, true
		}
	}
	// On-demand machines elsewhere do not help, since at rest they hold next to nothing.
	if len(zones) == 1 {
		for zone := range zones {
			advice = append(advice, fmt.Sprintf("All spot machines are in one zone, %s, so its loss would take every copy of the data. "+
				"Add pools in two more zones, or check the --zone of each `spotkv node`.", Printable(zone)))
		}
	}
	if replicas := s.Shards.Total*cluster.ReplicationFactor + s.StandbysWanted; replicas < spot && s.Growth.SplitBytes == 0 {
		advice = append(advice, fmt.Sprintf("There are %d replicas for %d spot machines, so %d or more hold nothing. For more shards, "+
			"run `spotkv growth on`.", replicas, spot, spot-replicas))
	}
	return advice
}

// adviseOnUpgrade names the silent machines that keep a cluster at the format which it requires.
func (s *Status) adviseOnUpgrade(required cluster.Format) (advice []string) {
	newest := cluster.Format(0)
	for i := range s.Machines {
		newest = max(newest, s.Machines[i].Formats.Newest)
	}
	for i := range s.Machines {
		if m := &s.Machines[i]; m.Silent && m.KeepsWayBack(newest) && max(m.Formats.Newest, 1) >= required {
			advice = append(advice, fmt.Sprintf("The upgrade waits for %s, which is silent and ran an older release. "+
				"Bring it back, or if it is lost for good, run `spotkv recover %v`.", Label(&m.Machine), m.ID))
		}
	}
	return advice
}

// cutOff reports whether a cell's status may be that of a few machines which the rest have left behind.
func (s *Status) cutOff(cell CellStatus) bool {
	heard, known := 0, 0
	for i := range s.Machines {
		if m := &s.Machines[i]; m.Cell == cell.Cell && !m.Gone && !m.Fenced {
			if known++; !m.Silent {
				heard++
			}
		}
	}
	return known > 0 && 2*heard <= known && cell.Shards.Unavailable == cell.Shards.Total
}

func adviseOnSeeds(seeds hearing) (advice []string) {
	for _, addr := range seeds.strays() {
		advice = append(advice, fmt.Sprintf("The seed %s hears none of the machines of its cell that are listed here, so its word was not taken. "+
			"Check its network, or restart it with one of them as --seed.", Printable(addr)))
	}
	return advice
}

// adviseOnPlanners names those whose status came only through another machine.
func (s *Status) adviseOnPlanners(relayed []bool) (advice []string) {
	for i := range s.Machines {
		if m := &s.Machines[i]; int(m.Cell) < len(relayed) && relayed[m.Cell] && m.ID == s.Cells[m.Cell].Planner {
			advice = append(advice, fmt.Sprintf("The planner of cell %d, %s, answered only through another machine. Check its --advertise, and that %s is open from here.",
				m.Cell, Label(&m.Machine), Printable(m.Addr)))
		}
	}
	return advice
}
