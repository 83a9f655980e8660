package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// seedOf starts a node of a cluster, and returns its address.
func seedOf(t *testing.T, id cluster.ID, addr string) string {
	e := newEnd(t, 1, addr, "")
	go func() {
		for {
			select {
			case f := <-e.frames:
				e.Send(cluster.Contact{ID: f.From}, &wire.Frame{Header: wire.Header{Cluster: id, From: 1, To: f.From}, Control: []wire.Control{&wire.Pong{}}})
			case <-t.Context().Done():
				return
			}
		}
	}()
	return e.contact.Addr
}

func TestEveryAddressOfANameIsAskedForItsCluster(t *testing.T) {
	_, port, _ := net.SplitHostPort(seedOf(t, 1, "127.0.0.1:0"))
	hosts := []string{"127.0.0.1", "127.0.0.99"}
	seedOf(t, 2, "127.0.0.99:"+port)
	for i := 10; i < 50; i++ {
		hosts = append(hosts, fmt.Sprint("127.0.0.", i))
		seedOf(t, 1, fmt.Sprint("127.0.0.", i, ":", port))
	}
	asker := newEnd(t, 2, "", "")
	asker.lookupHost = func(context.Context, string) ([]string, error) { return hosts, nil }
	if _, err := asker.ClusterOf(t.Context(), []string{"seeds.test:" + port}); !errors.Is(err, ErrTwoClusters) {
		t.Errorf("got %v", err)
	}
}

func TestSeedsThatAreClosedOrInNoClusterAreNotAwaited(t *testing.T) {
	member, waiting, closed := seedOf(t, 7, "127.0.0.1:0"), seedOf(t, 0, "127.0.0.1:0"), newEnd(t, 3, "127.0.0.1:0", "")
	closed.Close()
	began := time.Now()
	found, err := newEnd(t, 2, "", "").ClusterOf(t.Context(), []string{closed.contact.Addr, waiting, member})
	if took := time.Since(began); err != nil || found != (Sighting{member, 7}) || took >= seedPatience {
		t.Errorf("after %v: %v, %v", took, found, err)
	}
}
