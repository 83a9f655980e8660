package admin

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// addSeed starts one more node, and makes it the first seed.
func (f *fleet) addSeed(t *testing.T, id cluster.ID, self cluster.Machine, answer func(self cluster.Machine, question wire.Control) wire.Control) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var network *transport.Transport
	network, err := transport.Listen("127.0.0.1:0", transport.Options{}, func(in *wire.Frame) {
		f.mu.Lock()
		defer f.mu.Unlock()
		if reply := answer(self, in.Control[0]); reply != nil {
			network.Send(cluster.Contact{ID: in.From}, &wire.Frame{Header: wire.Header{Cluster: id, From: self.ID, To: in.From}, Control: []wire.Control{reply}})
		}
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { network.Close() })
	self.Addr = network.Addr().String()
	f.seeds = slices.Insert(f.seeds, 0, self.Addr)
	return self.Addr
}

// addStaleSeed adds a node that was off while all the machines that it knows were replaced.
func (f *fleet) addStaleSeed(t *testing.T) string {
	return f.addSeed(t, f.spec.ID, cluster.Machine{ID: 21, Name: "stale", Formats: cluster.BuildFormats}, func(self cluster.Machine, question wire.Control) wire.Control {
		table := []cluster.Machine{self, {ID: 22}, {ID: 23}}
		switch question.(type) {
		case *wire.Describe:
			return &wire.Description{Spec: f.spec, Self: self, Planner: self.ID, Machines: table, Silent: []cluster.NodeID{22, 23}}
		case *wire.StatusQuery:
			machines := []wire.MachineStatus{{Machine: self}, {Machine: table[1], Silent: true}, {Machine: table[2], Silent: true}}
			return &wire.CellStatus{Shards: wire.ShardCounts{Total: 1, Unavailable: 1}, Stuck: 1, Machines: machines}
		case *wire.Inspect:
			return &wire.Inspection{Replicas: []wire.ReplicaFacts{{Replica: 1, Config: cluster.NewConfig(table), Unled: true}}}
		}
		f.commands = append(f.commands, "the stale seed was given an order")
		return &wire.Done{}
	})
}

var oneCell = cluster.Spec{ID: 1, Shards: 1, Cells: 1}

func TestAStaleSeedIsNotBelievedBesideALiveOne(t *testing.T) {
	f := newFleet(t, oneCell)
	stale := f.addStaleSeed(t)
	status, err := f.Status(t.Context())
	if err != nil || status.Shards.Healthy != 1 || status.Stuck != 0 {
		t.Fatalf("got %+v, %v", status, err)
	}
	if status, err = f.status(t.Context(), fully); err != nil || !strings.Contains(strings.Join(status.Advice, ""), stale) {
		t.Errorf("got %+v, %v", status, err)
	}
}

func TestRecoverAsksTheMachinesOfEverySeed(t *testing.T) {
	f := newFleet(t, oneCell)
	f.addStaleSeed(t)
	if plan, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, AllSilent: true, AcceptDataLoss: true}); err != nil || len(plan.Repairs) > 0 {
		t.Errorf("got %v, %v", plan, err)
	}
}

func TestAStaleSeedAloneSaysSoAndSetsNothing(t *testing.T) {
	f := newFleet(t, oneCell)
	f.seeds = []string{f.addStaleSeed(t)}
	if status, err := f.Status(t.Context()); err != nil || !strings.Contains(status.Advice[0], "gone on without it") {
		t.Errorf("got %+v, %v", status, err)
	}
	wantError(t, f.SetStandbys(t.Context(), false), "does not answer")
}

func TestSeedsOfTwoClustersAreRefused(t *testing.T) {
	f := newFleet(t, oneCell)
	f.addSeed(t, 2, cluster.Machine{ID: 21}, func(self cluster.Machine, _ wire.Control) wire.Control {
		return &wire.Description{Spec: cluster.Spec{ID: 2, Shards: 1, Cells: 1}, Self: self}
	})
	_, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, AllSilent: true})
	wantError(t, err, "different clusters")
}

func TestRecoverEndsAnUpgradeThatWaitsForANamedMachine(t *testing.T) {
	f := newFleet(t, oneCell, 4)
	f.change(func() { f.machines[0].Formats, f.machines[3].OnDemand = cluster.BuildFormats, true })
	if plan, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, AllSilent: true}); err != nil || len(plan.Fenced) > 0 {
		t.Errorf("unnamed: got %v, %v", plan, err)
	}
	if plan, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, Lost: []string{"m4"}}); err != nil || len(plan.Repairs) > 0 || !strings.HasPrefix(plan.String(), "Fence for good: m4\n") {
		t.Errorf("named: got %v, %v", plan, err)
	}
}

func TestAStaleSeedThatAnswersLateIsNotBelieved(t *testing.T) {
	f := newFleet(t, oneCell, 5) // whose planner is away, so that only the stale seed can end the wait
	stale := &wire.Description{Spec: f.spec, Planner: 21, Silent: []cluster.NodeID{22, 23}}
	var first time.Time
	f.addSeed(t, f.spec.ID, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
		if _, ok := question.(*wire.StatusQuery); ok {
			return &wire.CellStatus{Stuck: 1}
		}
		first = cmp.Or(first, time.Now())
		f.mu.Unlock()
		time.Sleep(time.Until(first.Add(f.timeout / 2)))
		f.mu.Lock()
		stale.Self, stale.Machines = self, []cluster.Machine{self, {ID: 22}, {ID: 23}}
		return stale
	})
	if status, err := f.Status(t.Context()); err != nil || status.Stuck != 0 {
		t.Errorf("got %+v, %v", status, err)
	}
}
