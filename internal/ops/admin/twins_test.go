package admin

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

func TestWhichTwinToKeep(t *testing.T) {
	// holding is a survivor with a replica of each of the first shards, whose logs end as given.
	holding := func(node cluster.NodeID, addr string, ends []uint64) Survivor {
		s := Survivor{Node: node, Addr: addr}
		s.Boot = cluster.BootID(addr[0])
		for shard, end := range ends {
			s.Replicas = append(s.Replicas, wire.ReplicaFacts{Shard: cluster.ShardID(shard), Replica: cluster.ReplicaID(node), LastTerm: 1, LastIndex: end, Config: voters(5)})
		}
		return s
	}
	shards := roots(0, 1, 2)
	for name, c := range map[string]struct {
		better, worse, other []uint64
		warns                bool
	}{
		"a longer log":                  {[]uint64{9, 5, 5}, []uint64{5, 5, 5}, []uint64{9, 9, 9}, false},
		"a copy that the other lacks":   {[]uint64{5, 5, 5}, []uint64{5, 5}, []uint64{5, 5, 5}, false},
		"the only copy of some entries": {[]uint64{9, 5, 5}, []uint64{5, 9, 9}, []uint64{5, 9, 9}, false},
		"each has such a copy":          {[]uint64{9, 9, 5}, []uint64{5, 5, 9}, []uint64{5, 5, 5}, true},
	} {
		better, worse, other := holding(1, "better", c.better), holding(1, "worse", c.worse), holding(2, "other", c.other)
		for _, pair := range [][]Survivor{{better, worse}, {worse, better}} {
			var e *TwinsError
			if !errors.As(CheckTwins(shards, []Survivor{pair[0], other}, pair[1:]), &e) ||
				e.Keep != "better" || e.Stop != "worse" || strings.Contains(e.Error(), "NO OTHER SURVIVOR") != c.warns {
				t.Errorf("%s: got %v", name, e)
			}
		}
	}
	all := []uint64{5, 5, 5}
	majority := []Survivor{holding(1, "a", all), holding(2, "b", all), holding(3, "c", all)}
	if err := CheckTwins(shards, majority, []Survivor{holding(1, "twin", all)}); err != nil {
		t.Errorf("with nothing to rebuild: got %v", err)
	}
}

func TestRecoverWaitsUntilATwinIsStopped(t *testing.T) {
	f := newFleet(t, twoCells, 3, 4, 5)
	var twin *transport.Transport
	var err error
	// It keeps its port once it has stopped. Another test's node could otherwise get that, and answer as the twin.
	stopped := false
	f.change(func() {
		twin, err = transport.Listen("127.0.0.1:0", transport.Options{}, func(in *wire.Frame) {
			f.change(func() {
				if stopped {
					return
				}
				reply := &wire.Inspection{Replicas: []wire.ReplicaFacts{{Replica: 1, Config: voters(5)}}}
				twin.Send(cluster.Contact{ID: in.From}, &wire.Frame{Header: wire.Header{Cluster: f.spec.ID, From: 1, To: in.From}, Control: []wire.Control{reply}})
			})
		}, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	defer twin.Close()
	f.change(func() { f.twins = map[cluster.NodeID]string{1: twin.Addr().String()} })
	options := RecoverOptions{AreOff: true, AllSilent: true, AcceptDataLoss: true}
	_, err = f.Recover(t.Context(), options)
	f.change(func() { stopped = true })
	wantError(t, err, "keep the one at "+f.machines[0].Addr+", stop the one at "+twin.Addr().String())
	wantError(t, err, "up to entry 1 of term 0")
	f.change(func() {
		if len(f.commands) > 0 {
			t.Errorf("beside the twin, the nodes were told %q", f.commands)
		}
	})
	_, err = f.Recover(t.Context(), options)
	f.change(func() {
		if err != nil || !slices.Contains(f.commands, "m2 rebuilds") {
			t.Errorf("once it has stopped: got %v, and the nodes were told %q", err, f.commands)
		}
	})
}

func TestAnotherAddressIsATwinOnlyWithAnotherProcess(t *testing.T) {
	shards := roots(0)
	at := func(node cluster.NodeID, addr string, boot cluster.BootID) Survivor {
		facts := wire.ReplicaFacts{Replica: cluster.ReplicaID(node), LastTerm: 1, LastIndex: 5, Config: voters(5)}
		return Survivor{Node: node, Addr: addr, Inspection: wire.Inspection{Boot: boot, Replicas: []wire.ReplicaFacts{facts}}}
	}
	witness := at(2, "b", 9)
	witness.Moved = []cluster.Contact{{ID: 1, Addr: "a"}, {ID: 1, Addr: "before"}, {ID: 5, Addr: "lost"}, {ID: 5, Addr: "lost before"}}
	if leads := TwinLeads(shards, []Survivor{at(1, "a", 1), witness}); !slices.Equal(leads, witness.Moved[1:2]) {
		t.Errorf("the leads are %v", leads)
	}
	if leads := TwinLeads(shards, []Survivor{at(1, "a", 1), witness, at(3, "c", 1)}); leads != nil {
		t.Errorf("with nothing to rebuild, the leads are %v", leads)
	}
	for boots, refused := range map[[2]cluster.BootID]bool{{1, 1}: false, {0, 0}: false, {1, 2}: true, {1, 0}: true, {0, 1}: true} {
		if err := CheckTwins(shards, []Survivor{at(1, "a", boots[0]), witness}, []Survivor{at(1, "before", boots[1])}); (err != nil) != refused {
			t.Errorf("with the boots %v: got %v", boots, err)
		}
	}
}
