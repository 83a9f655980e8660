package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// foundAndSettle also waits until every node has every cell's whole row.
func (w *world) foundAndSettle() {
	w.found()
	w.pass(10 * time.Second)
}

func anySpot(i int) cluster.Machine { return spotMachine(i % 6) }

func wantTrouble(t *testing.T, m *machine, want string) {
	t.Helper()
	if got := m.node.Stats().Trouble; (got == nil) != (want == "") || !strings.Contains(fmt.Sprint(got), want) {
		t.Errorf("%s says %v, want %q", m.name, got, want)
	}
}

func TestCellsOutliveTheirOnDemandMachines(t *testing.T) {
	for via := range cluster.CellID(3) {
		inFleet(t, 1, 36, 3, 6, func(w *world) {
			w.foundAndSettle()
			w.vanish(w.machinesWhere(func(m *machine) bool { return m.facts.OnDemand })...)
			w.seeds = seeding{fixed: w.addThrough(w.inCell(via)[0], 12, onDemandMachine), only: true}
			w.awaitWholeCells()
			w.startTraffic()
			w.traffic.stopped = true
			w.useEveryKey()
		})
	}
}

// All the seeds die, and in each cell all but the machine that its row lists last.
func TestOneSurvivorOfEachCellIsEnough(t *testing.T) {
	inFleet(t, 1, 90, 3, 3, func(w *world) {
		w.foundAndSettle()
		var survivors []*machine
		for cell := range cluster.CellID(3) {
			survivors = append(survivors, slices.MaxFunc(w.inCell(cell), func(a, b *machine) int {
				if a.facts.OnDemand || (!b.facts.OnDemand && a.id < b.id) {
					return -1
				}
				return 1
			}))
		}
		w.vanish(w.machinesWhere(func(m *machine) bool { return !slices.Contains(survivors, m) })...)
		w.addThrough(survivors[1], 18, anySpot)
		w.awaitWholeCells()
		var stale string
		if !w.await(meetTime, func() bool {
			stale = ""
			for _, m := range w.running() {
				for _, row := range insist[*wire.Description](w, m, &wire.Describe{}).Atlas {
					if !slices.ContainsFunc(row.Contacts, func(c cluster.Contact) bool { return w.homes[c.ID].up() }) {
						stale = fmt.Sprintf("%s has %+v for a cell of %v", m.name, row, w.inCell(row.Cell))
					}
				}
			}
			w.pass(time.Second)
			return stale == ""
		}) {
			t.Error(stale)
		}
	})
}

// While a cell is cut off it seems dead, and is sent newcomers. They must not take
// its place, even if none of its machines knows a way to them afterwards.
func TestNewcomersToACellThatIsCutOffFindItLater(t *testing.T) {
	inFleet(t, 1, 24, 2, 4, func(w *world) {
		w.foundAndSettle()
		seed, old := w.inCell(0)[0], w.inCell(1)
		release := w.ensnare(func(from, to *host, _ *wire.Frame) bool {
			return slices.Contains(old, w.machineAt(from)) != slices.Contains(old, w.machineAt(to))
		})
		w.pass(20 * time.Second)
		w.addThrough(seed, 6, anySpot)
		w.pass(time.Minute)
		island := slices.DeleteFunc(w.inCell(1), func(m *machine) bool { return slices.Contains(old, m) })
		if len(island) < 5 {
			t.Fatalf("the cell that seems dead got only %v", island)
		}
		for _, m := range island {
			wantTrouble(t, m, "none of the machines that held the shards")
		}
		release(false)
		w.ensnare(func(from, _ *host, f *wire.Frame) bool {
			return slices.Contains(old, w.machineAt(from)) && slices.ContainsFunc(f.Control, is[*wire.AtlasQuery])
		})
		w.awaitWholeCells()
		w.awaitHealth("after the cut", healTime)
		w.pass(10 * time.Second)
		wantTrouble(t, island[0], "")
	})
}

func TestEveryAddressIsDealtAfreshAndNoSeedIsLeft(t *testing.T) {
	inFleet(t, 1, 60, 10, 10, func(w *world) {
		w.foundAndSettle()
		w.seeds.only = true
		w.setup.profile, w.setup.keys, w.setup.clients = mixed, 60, 60 // so that the gateways find every node silent
		w.startTraffic()
		w.pass(time.Second)
		w.vanish(w.machinesWhere(func(m *machine) bool { return m.facts.OnDemand })...)
		w.awaitHealth("without the anchors", healTime) // or four voters that lose power would wait for them
		moved := w.running()
		for _, m := range moved {
			w.crash(m)
		}
		w.pass(20 * time.Second)
		w.traffic.stopped = true
		w.rotateAddresses(moved)
		for _, m := range moved {
			w.boot(m)
		}
		w.awaitWholeCells()
		w.awaitHealth("after the move", healTime)
		w.pass(5 * time.Second)
		w.useEveryKey()
	})
}

// The gateways' seed is in another cell, so only the atlas tells them the new addresses.
func TestAWholeCellComesBackAtNewAddresses(t *testing.T) {
	inFleet(t, 1, 12, 2, 4, func(w *world) {
		w.foundAndSettle()
		w.seeds = seeding{fixed: []string{w.inCell(0)[0].facts.Addr}, only: true}
		w.setup.profile, w.setup.keys, w.setup.clients = mixed, 30, 30
		w.startTraffic()
		w.pass(time.Second)
		moved := w.inCell(1)
		for _, m := range moved {
			w.crash(m)
			m.facts.Addr = "new-" + m.facts.Addr
		}
		w.pass(20 * time.Second)
		w.traffic.stopped = true
		for _, m := range moved {
			w.boot(m)
		}
		w.awaitWholeCells()
		w.awaitHealth("after the move", healTime)
		w.useEveryKey()
	})
}

func TestTheAtlasCostsLittleAtRestAndInAWave(t *testing.T) {
	costly(t)
	inFleet(t, 1, 240, 4, 4, func(w *world) {
		w.foundAndSettle()
		w.startTraffic()
		w.pass(time.Second)
		rows := 0
		w.watchControl(func(_, _ *host, c wire.Control) {
			if news, ok := c.(*wire.AtlasNews); ok {
				rows += len(news.Rows)
			} else if reply, ok := c.(*wire.MapReply); ok && reply.Atlas != nil {
				t.Errorf("a gateway that hears every cell was sent the atlas at %v", w.now)
			}
		})
		if w.pass(20 * time.Second); rows > 0 {
			t.Errorf("%d rows were sent at rest", rows)
		}
		for _, m := range w.inPools(1) {
			w.doom(m, 9*time.Minute)
			w.pass(time.Second)
		}
		// Each cell changed 10 times in those 40 s.
		if each := float64(rows) / float64(len(w.machines)*4); each < 1 || each > 6 {
			t.Errorf("each node was sent each row %.1f times", each)
		}
	})
}

func TestSeedsThatListEachOtherForgetAMachineThatLeft(t *testing.T) {
	inFleet(t, 1, 0, 1, 1, func(w *world) {
		w.operator = operator{host: w.newHost("op"), id: 1}
		w.newProcess(&w.operator.host).logic = &w.operator
		w.seeds = seeding{fixed: []string{"m0:7000", "m1:7000"}, only: true}
		for i := range 3 {
			w.addMachine(spotMachine(i))
		}
		for _, want := range []int{3, 2} {
			w.pass(10 * time.Second)
			if seen := insist[*wire.Description](w, w.machines[0], &wire.Describe{}); len(seen.Machines) != want {
				t.Errorf("%d machines are listed, and %d wait", len(seen.Machines), want)
			}
			w.crash(w.machines[2])
		}
	})
}

func TestANodeSaysWhyItIsInNoCluster(t *testing.T) {
	inFleet(t, 1, 0, 1, 1, func(w *world) {
		w.addMachine(spotMachine(0))
		w.addMachine(spotMachine(1))
		w.pass(5 * time.Second)
		wantTrouble(t, w.machines[0], "has no --seed")
		wantTrouble(t, w.machines[1], "nor are the seeds that answer")
		w.crash(w.machines[0])
		w.pass(15 * time.Second)
		wantTrouble(t, w.machines[1], "no other node answers")
	})
}

func TestTheFormatRisesWithTheLastMachineAndThenKeepsOldOnesOut(t *testing.T) {
	inFleet(t, 1, 24, 2, 4, func(w *world) {
		w.foundAndSettle()
		next := cluster.BuildFormats
		next.Newest++
		upgrade := func(m *machine) {
			w.crash(m)
			m.facts.Formats = next
			w.boot(m)
			w.awaitHealth("after an upgrade", healTime)
		}
		wantFormat := func(want cluster.Format) {
			t.Helper()
			w.pass(20 * time.Second)
			for _, m := range w.running() {
				if got := m.node.Format(); got != want {
					t.Fatalf("%s would write format %d, not %d", m.name, got, want)
				}
			}
		}
		last := w.inCell(1)[5]
		for _, m := range w.machinesWhere(func(m *machine) bool { return m != last }) {
			upgrade(m)
		}
		wantFormat(cluster.BuildFormats.Newest)
		upgrade(last)
		wantFormat(next.Newest)

		for _, c := range []struct {
			name  string
			start func()
		}{
			{"a newcomer", func() { w.addThrough(w.inCell(0)[0], 1, anySpot); w.pass(time.Second) }},
			{"a rollback", func() { w.crash(last); last.facts.Formats = cluster.BuildFormats; w.boot(last) }},
		} {
			func() {
				defer func() {
					if f, _ := recover().(*Failure); f == nil || !strings.Contains(f.Detail, "run a newer release") {
						t.Errorf("%s that is too old: %+v", c.name, f)
					}
				}()
				c.start()
			}()
			last.process = nil
		}
	})
}

// Two halves of a new cell do not meet at first, and their planners give their rows the same stamp.
func TestHalvesOfACellMeetThoughTheirRowsHaveOneStamp(t *testing.T) {
	inFleet(t, 1, 6, 1, 4, func(w *world) {
		w.foundAndSettle()
		old := w.running()
		half := func(h *host) int { return slices.Index(w.machines[len(old):], w.machineAt(h)) % 2 } // -1 is neither
		part := w.ensnare(func(from, to *host, _ *wire.Frame) bool { return half(from)+half(to) == 1 })
		w.seeds.only = true
		w.addCell(0)
		w.pass(20 * time.Second)
		// Each half gets back a row of its own, and the old cell the first half's.
		stamp := epoch.Add(w.now + time.Second)
		for _, m := range w.running() {
			row := w.machines[len(old)+max(half(&m.host), 0)].node.Atlas()[1]
			row.Stamp = stamp
			w.operator.send(m, &wire.AtlasNews{Rows: []cluster.CellSummary{row}})
		}
		w.pass(10 * time.Second)
		part(false)
		w.awaitWholeCells()
	})
}
