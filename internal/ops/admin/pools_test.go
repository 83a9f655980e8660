package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestMachinesWanted(t *testing.T) {
	firstPool := func(change func(*wire.MachineStatus)) func(*wire.MachineStatus) {
		return func(m *wire.MachineStatus) {
			if m.Pool == "0" {
				change(m)
			}
		}
	}
	// Ten machines a pool hold 60 of 100 each, and should be half full without a pool.
	for name, c := range map[string]struct {
		pools       int
		change      func(*wire.MachineStatus)
		first, rest int
	}{
		"by bytes":          {7, func(*wire.MachineStatus) {}, 14, 14},
		"by load":           {7, func(m *wire.MachineStatus) { m.Load = 3000 }, 35, 35},
		"bigger machines":   {7, firstPool(func(m *wire.MachineStatus) { m.Room = 140 }), 7, 14},
		"a pool is going":   {7, firstPool(func(m *wire.MachineStatus) { m.Deadline = 1 }), 17, 17},
		"five pools":        {5, func(*wire.MachineStatus) {}, 12, 12},
		"empty":             {7, func(m *wire.MachineStatus) { m.Bytes = 0 }, 1, 1},
		"empty, five pools": {5, func(m *wire.MachineStatus) { m.Bytes = 0 }, 2, 2},
		"full":              {7, func(m *wire.MachineStatus) { m.Room = -1 }, 24, 24},
		"out of space":      {7, func(m *wire.MachineStatus) { m.Room, m.Ailing = -1, true }, 29, 29},
		"one pool's disks were filled, and it is being emptied": {7, firstPool(func(m *wire.MachineStatus) {
			m.Replicas, m.Bytes, m.Room, m.Ailing = 2, 2, -1, true
		}), 17, 17},
		"the same, and they are only full": {7, firstPool(func(m *wire.MachineStatus) { m.Replicas, m.Bytes, m.Room = 2, 2, -1 }), 14, 14},
		"a pool of small machines is full": {7, func(m *wire.MachineStatus) {
			if m.Room = 540; m.Pool == "0" {
				m.Room = -1
			}
		}, 11, 3},
		"a pool is unmetered": {7, firstPool(func(m *wire.MachineStatus) { m.Room = 0 }), 14, 14},
	} {
		status := Status{Spec: cluster.Spec{Cells: 1}, Shards: wire.ShardCounts{Total: 10 * c.pools * 60 / 5}}
		for i := range 10 * c.pools {
			m := wire.MachineStatus{Machine: cluster.Machine{Pool: cluster.PoolID(fmt.Sprint(i / 10))}, Replicas: 60, Bytes: 60, Room: 40}
			c.change(&m)
			status.Machines = append(status.Machines, m)
		}
		if pools := status.SumPools(Sizing{Fill: 0.5, Ops: 1000}); pools[0].Wanted != c.first || pools[1].Wanted != c.rest {
			t.Errorf("%s: wanted %d and %d, not %d and %d", name, pools[0].Wanted, pools[1].Wanted, c.first, c.rest)
		}
	}
}

func TestAMostlyFilledDiskDoesNotMakeItsPoolWantManyMachines(t *testing.T) {
	status := Status{Spec: cluster.Spec{Cells: 1}, Shards: wire.ShardCounts{Total: 84}}
	for i := range 7 {
		status.Machines = append(status.Machines, wire.MachineStatus{
			Machine: cluster.Machine{Pool: cluster.PoolID(fmt.Sprint(i))}, Replicas: 60, Bytes: 60, Room: 10000,
		})
	}
	filled := &status.Machines[0]
	filled.Replicas, filled.Bytes, filled.Room = 2, 2, 1
	if pools := status.SumPools(Sizing{Fill: 0.5, Ops: 1000}); pools[0].Wanted > 2*pools[1].Wanted {
		t.Errorf("its pool wants %d machines, and the others %d", pools[0].Wanted, pools[1].Wanted)
	}
	for range 10 { // new machines show that the pool's are small indeed
		for wanted := status.SumPools(Sizing{Fill: 0.5, Ops: 1000})[0].Wanted; len(status.Machines) < 6+wanted; {
			status.Machines = append(status.Machines, status.Machines[0])
		}
	}
	if got := len(status.Machines) - 6; got != 47 {
		t.Errorf("a pool of small machines grew to %d", got)
	}
}

func TestMachinesWantedLeaveRoomForStandbys(t *testing.T) {
	// 1,000 shards of 10 bytes are on ten machines a pool, each with space for 2,000.
	for name, c := range map[string]struct {
		on            bool
		pools, copies int
		fill          float64
		want          int
	}{
		"off":                        {false, 10, 5, 0.5, 6},
		"just turned off":            {false, 10, 6, 0.5, 6},
		"on":                         {true, 10, 6, 0.5, 7},
		"missing after a wave":       {true, 10, 5, 0.5, 7},
		"voters are missing too":     {true, 10, 4, 0.5, 7},
		"off, and filled to the top": {false, 10, 5, 1, 3},
		"on, which must stop at 75%": {true, 10, 6, 1, 5},
		"one replica to a pool":      {true, 6, 6, 0.5, 10},
		"too few pools for any":      {true, 5, 5, 1, 5},
	} {
		status := Status{Spec: cluster.Spec{Cells: 1}, Shards: wire.ShardCounts{Total: 1000}, StandbyOutlook: StandbyOutlook{StandbysOn: c.on}}
		for i := range 10 * c.pools {
			held := int64(100 * c.copies / c.pools)
			status.Machines = append(status.Machines, wire.MachineStatus{
				Machine: cluster.Machine{Pool: cluster.PoolID(fmt.Sprint(i / 10))}, Replicas: int(held) + 20, Incoming: 20, Bytes: 10 * held, Room: 2000 - 10*held,
			})
		}
		if got := status.SumPools(Sizing{Fill: c.fill, Ops: 1000})[0].Wanted; got != c.want {
			t.Errorf("%s: wanted %d, not %d", name, got, c.want)
		}
	}
}

func TestASilentMachineIsNotShownAsEmptyWhileShardsAreUnknown(t *testing.T) {
	for unknown, want := range []string{"0 0 0 0 0.0", "0 ? 0 0 ?"} {
		status := Status{Unknown: unknown, Machines: []wire.MachineStatus{{Machine: cluster.Machine{Name: "lost", Addr: "a:1"}, Silent: true}}}
		var text strings.Builder
		if err := status.WriteText(&text); err != nil || !strings.Contains(strings.Join(strings.Fields(text.String()), " "), "lost a:1 "+want) {
			t.Errorf("with %d unknown shards: %v\n%s", unknown, err, &text)
		}
	}
}

func TestGoal(t *testing.T) {
	for want, change := range map[string]func(*Status){
		"":                             func(*Status) {},
		"1 of 2 shards":                func(s *Status) { s.Shards.Healthy = 1 },
		"1 of 2 shards have a standby": func(s *Status) { s.Shards.Standbys = 1 },
		`machine "a"`:                  func(s *Status) { s.Machines[0].Silent = true },
	} {
		status := Status{Shards: wire.ShardCounts{Total: 2, Healthy: 2, Standbys: 2}, Machines: []wire.MachineStatus{{Machine: cluster.Machine{Name: "a"}}}}
		change(&status)
		if got := (Goal{Machine: "a", Standbys: true}).unmet(&status); !strings.HasPrefix(got, want) || (got == "") != (want == "") {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAMachineIsWantedForACellThatIsShortOfPools(t *testing.T) {
	status := Status{Spec: cluster.Spec{Cells: 3}}
	for i := range 18 {
		m := cluster.Machine{Pool: cluster.PoolID(fmt.Sprint(i % 6)), Cell: cluster.CellID(i / 6)}
		if i < 2 { // the first cell's machines of two pools have joined the second
			m.Cell = 1
		}
		status.Machines = append(status.Machines, wire.MachineStatus{Machine: m})
	}
	var wanted []int
	for _, p := range status.SumPools(Sizing{Fill: 0.5, Ops: 1000}) {
		wanted = append(wanted, p.Wanted)
	}
	if got := fmt.Sprint(wanted); got != "[4 4 3 3 3 3]" {
		t.Errorf("with three machines in each pool, %s are wanted", got)
	}
}

func TestAPoolWhoseMachinesWereFencedLongAgoWantsNone(t *testing.T) {
	status := Status{Spec: cluster.Spec{Cells: 1}, Machines: []wire.MachineStatus{
		{Machine: cluster.Machine{Pool: "lately", Fenced: true}},
		{Machine: cluster.Machine{Pool: "long ago", Fenced: true}, Bygone: true},
	}}
	if pools := status.SumPools(Sizing{Fill: 0.5, Ops: 1000}); len(pools) != 1 || pools[0].Name != "lately" || pools[0].Wanted == 0 {
		t.Errorf("the pools are %+v", pools)
	}
}
