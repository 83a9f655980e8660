package admin

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func inZones(zones ...cluster.ZoneID) (machines []wire.MachineStatus) {
	for _, zone := range zones {
		machines = append(machines, wire.MachineStatus{Machine: cluster.Machine{Zone: zone}})
	}
	return machines
}

func TestStatusAdvises(t *testing.T) {
	one := wire.ShardCounts{Total: 1}
	for want, cell := range map[string]*wire.CellStatus{
		"cannot elect a leader. Bring back": {Planner: 1, Shards: one, Stuck: 1},
		"If all its machines are lost":      nil,
		"so 2 or more hold nothing":         {Planner: 1, Shards: one, Machines: inZones("a", "b", "c", "a", "b", "c", "a")},
		"in one zone, a, so":                {Planner: 1, Shards: one, Machines: inZones("a", "a", "a", "a", "a")},
	} {
		status := merge(cluster.Spec{Shards: 1, Cells: 1}, nil, []*wire.CellStatus{cell})
		var text strings.Builder
		if err := status.WriteText(&text); err != nil || len(status.Advice) != 1 || !strings.Contains(text.String(), want) || !strings.Contains(text.String(), "`spotkv ") {
			t.Errorf("want %q and a command, got %q, %v", want, text.String(), err)
		}
	}
	if status := merge(cluster.Spec{Shards: 1, Cells: 1}, nil, []*wire.CellStatus{{Planner: 1, Shards: one, Machines: inZones("a", "b", "c", "a", "b")}}); status.Advice != nil {
		t.Errorf("with nothing wrong: %q", status.Advice)
	}
}

func TestIdsInTheJSONNameTheirMachine(t *testing.T) {
	m := cluster.Machine{ID: 0xfedcba9876543211}
	encoded, err := json.Marshal(merge(cluster.Spec{Shards: 1, Cells: 1}, nil, []*wire.CellStatus{{Machines: []wire.MachineStatus{{Machine: m}}}}))
	var loose struct{ Machines []map[string]any } // rounds numbers, as JavaScript does
	if err != nil || json.Unmarshal(encoded, &loose) != nil || !strings.Contains(string(encoded), `"id":18364758544493064721`) {
		t.Fatalf("%s, %v", encoded, err)
	}
	got := loose.Machines[0]
	for _, word := range []string{"18364758544493064721", fmt.Sprint(got["id"]), fmt.Sprintf("%.0f", got["id"]), fmt.Sprint(got["id_str"]), " fedcba9876543211\n"} {
		if other := (cluster.Machine{ID: m.ID + 1<<20}); !called(&m, word) || called(&other, word) {
			t.Errorf("%q does not name just the machine", word)
		}
	}
}
