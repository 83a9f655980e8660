package dispatch

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// seedOf starts a node that describes a cluster once a channel is closed, and returns its address.
func seedOf(t *testing.T, id cluster.ID, awake <-chan struct{}) string {
	var network *transport.Transport
	listening := make(chan struct{})
	network, err := transport.Listen("127.0.0.1:0", transport.Options{}, func(f *wire.Frame) {
		<-listening
		<-awake
		network.Send(cluster.Contact{ID: f.From}, &wire.Frame{
			Header:  wire.Header{Cluster: id, From: cluster.NodeID(id), To: f.From},
			Control: []wire.Control{&wire.MapReply{Spec: cluster.Spec{ID: id, Shards: 1, Cells: 1}}},
		})
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	close(listening)
	t.Cleanup(func() { network.Close() })
	return network.Addr().String()
}

func after(d time.Duration) <-chan struct{} {
	c := make(chan struct{})
	time.AfterFunc(d, func() { close(c) })
	return c
}

func TestSeedsOfTwoClustersAreRefused(t *testing.T) {
	d, err := Dial(t.Context(), Options{Seeds: []string{seedOf(t, 1, after(0)), seedOf(t, 2, after(500*time.Millisecond))}})
	if err == nil {
		d.Close()
	}
	if !errors.Is(err, transport.ErrTwoClusters) {
		t.Errorf("got %v", err)
	}
}

func TestASilentSeedStopsNoStartAndChangesNoCluster(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // less than a seed is otherwise given
	defer cancel()
	awake := make(chan struct{})
	d, err := Dial(ctx, Options{Seeds: []string{seedOf(t, 2, awake), seedOf(t, 1, after(0))}})
	if close(awake); err != nil {
		t.Fatal(err)
	}
	time.Sleep(100 * time.Millisecond)
	if d.Close(); d.router.Spec().ID != 1 {
		t.Errorf("it is in cluster %v", d.router.Spec().ID)
	}
}
