package server

import (
	"errors"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// seedOf starts a node that welcomes anyone to a cluster. It reports each frame from a member.
func seedOf(t *testing.T, id cluster.ID, joined chan<- cluster.ID) string {
	var network *transport.Transport
	listening := make(chan struct{})
	network, err := transport.Listen("127.0.0.1:0", transport.Options{}, func(f *wire.Frame) {
		if <-listening; f.Cluster != 0 {
			select {
			case joined <- f.Cluster:
			default:
			}
			return
		}
		network.Send(cluster.Contact{ID: f.From}, &wire.Frame{
			Header:  wire.Header{Cluster: id, From: cluster.NodeID(id), To: f.From},
			Control: []wire.Control{&wire.Welcome{Spec: cluster.Spec{ID: id, Shards: 1, Cells: 1}, Atlas: cluster.Atlas{{}}}},
		})
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	close(listening)
	t.Cleanup(func() { network.Close() })
	return network.Addr().String()
}

func TestANewNodeRefusesSeedsOfTwoClusters(t *testing.T) {
	joined := make(chan cluster.ID, 1)
	h := start(t, t.TempDir(), false, seedOf(t, 1, joined), seedOf(t, 2, joined))
	select {
	case id := <-joined:
		t.Errorf("it joined cluster %v", id)
		h.stop(t)
	case err := <-h.ended:
		if !errors.Is(err, transport.ErrTwoClusters) {
			t.Errorf("got %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("nothing happened")
	}
}

func TestANewNodeJoinsThoughASeedIsSilent(t *testing.T) {
	silent, err := transport.Listen("127.0.0.1:0", transport.Options{}, func(*wire.Frame) {}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	joined := make(chan cluster.ID, 1)
	h := start(t, t.TempDir(), false, silent.Addr().String(), seedOf(t, 1, joined))
	next(t, joined)
	h.stop(t)
}
