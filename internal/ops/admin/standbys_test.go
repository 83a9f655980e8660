package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// sixPools is a cell of ten shards, of which four have a standby.
func sixPools() *wire.CellStatus {
	cell := &wire.CellStatus{Planner: 1, Shards: wire.ShardCounts{Total: 10, Standbys: 4}}
	for i := range 6 {
		cell.Machines = append(cell.Machines, wire.MachineStatus{
			Machine: cluster.Machine{Pool: cluster.PoolID(fmt.Sprint(i)), Formats: cluster.BuildFormats}, Replicas: 9, Bytes: 90, Room: 110,
		})
	}
	return cell
}

func TestStatusSaysWhyStandbysAreMissing(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*wire.CellStatus)
		on     bool
		wanted int
		text   string
	}{
		"waiting":         {func(c *wire.CellStatus) { c.StandbyWaits = []wire.Wait{{Shards: 6, Why: "wait"}} }, true, 10, "ready; 6 wait.\n"},
		"on their way":    {func(*wire.CellStatus) {}, true, 10, "4 of 10 shards have a standby ready.\n"},
		"off":             {func(c *wire.CellStatus) { c.NoStandbys = true }, false, 0, "ready: they are off"},
		"a pool is going": {func(c *wire.CellStatus) { c.Machines[0].Deadline = 1 }, true, 0, "need 6 spot pools, and 5 have"},
		"on-demand":       {func(c *wire.CellStatus) { c.Machines[0].OnDemand = true }, true, 0, "need 6 spot pools, and 5 have"},
		"no room":         {func(c *wire.CellStatus) { c.Machines[0].Room = 40 }, true, 10, "only up to 75% of their space"},
		"a small pool":    {func(c *wire.CellStatus) { c.Machines[0].Replicas = 30 }, true, 10, "some pools are too small"},
		"no more needed":  {func(c *wire.CellStatus) { c.Machines[0].Room, c.Shards.Standbys = 40, 10 }, true, 10, "ready.\n"},
		"an old one, gone": {func(c *wire.CellStatus) {
			c.Machines = append(c.Machines, wire.MachineStatus{Machine: cluster.Machine{Gone: true}, Silent: true})
		}, true, 10, "ready.\n"},
	} {
		cell := sixPools()
		c.change(cell)
		status := merge(cluster.Spec{Shards: 10, Cells: 1}, nil, []*wire.CellStatus{cell})
		var text strings.Builder
		if err := status.WriteText(&text); err != nil || status.StandbysOn != c.on || status.StandbysWanted != c.wanted || !strings.Contains(text.String(), c.text) {
			t.Errorf("%s: got %+v, %v:\n%s", name, status.StandbyOutlook, err, text.String())
		}
	}
}

func TestStandbysAreWantedCellByCell(t *testing.T) {
	off := sixPools()
	off.NoStandbys = true
	got := merge(cluster.Spec{Shards: 30, Cells: 3}, nil, []*wire.CellStatus{sixPools(), off, nil}).StandbyOutlook
	if !got.StandbysOn || got.StandbysWanted != 10 || !strings.HasPrefix(got.StandbysNote, "in cell 1 they are off") {
		t.Errorf("got %+v", got)
	}
}
