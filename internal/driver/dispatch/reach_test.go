package dispatch

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

func TestReachSaysWhyTheClusterIsGone(t *testing.T) {
	// answerAs is the cluster that the one node is in, or zero while it is silent.
	var answerAs atomic.Uint64
	var node *transport.Transport
	listening := make(chan struct{})
	node, err := transport.Listen("127.0.0.1:0", transport.Options{}, func(f *wire.Frame) {
		<-listening
		if id := cluster.ID(answerAs.Load()); id != 0 {
			reply := &wire.MapReply{Spec: cluster.Spec{ID: id, Shards: 1, Cells: 1}, Planner: 1, Machines: []cluster.Machine{{ID: 1, Addr: node.Addr().String()}}}
			node.Send(cluster.Contact{ID: f.From}, &wire.Frame{Header: wire.Header{Cluster: id, From: 1, To: f.From}, Control: []wire.Control{reply}})
		}
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	answerAs.Store(1)
	close(listening)
	d, err := Dial(t.Context(), Options{Seeds: []string{node.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if reach := d.Reach(); reach.CutOff != nil || len(reach.Nodes) != 1 {
		t.Errorf("at first: %+v", reach)
	}
	for _, step := range []struct {
		cluster uint64
		want    string
	}{{0, "no node of cluster"}, {2, "another cluster, 0000000000000002"}, {1, "<nil>"}} {
		answerAs.Store(step.cluster)
		for start := time.Now(); !strings.Contains(fmt.Sprint(d.Reach().CutOff), step.want); time.Sleep(50 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("got %v, want %q", d.Reach().CutOff, step.want)
			}
		}
	}
}
