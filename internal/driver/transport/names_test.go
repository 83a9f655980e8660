package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A resolver gives a silent name server 5 s, and only then asks the next.
func TestNamesResolvePastASilentServer(t *testing.T) {
	for name, id := range map[string]cluster.NodeID{"a seed": 0, "an advertised name": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sender, other := newEnd(t, 1, "127.0.0.1:0", ""), newEnd(t, 2, "127.0.0.1:0", "")
			var answered atomic.Bool
			sender.lookupHost = func(ctx context.Context, _ string) ([]string, error) {
				if !answered.Load() && !sender.Resolving() {
					t.Error("a command would count the lookup against the node")
				}
				select {
				case <-time.After(5200 * time.Millisecond):
					answered.Store(true)
					return []string{"127.0.0.1"}, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			_, port, _ := net.SplitHostPort(other.contact.Addr)
			for end := time.Now().Add(30 * time.Second); len(other.frames) == 0; time.Sleep(50 * time.Millisecond) {
				if sender.say(cluster.Contact{ID: id, Addr: "node.test:" + port}, 0, nil); time.Now().After(end) {
					t.Fatalf("nothing arrived; a lookup was answered: %t", answered.Load())
				}
			}
		})
	}
}

func TestADialTakesTheLastAnswerWhileTheResolverHangs(t *testing.T) {
	e := newEnd(t, 1, "127.0.0.1:0", "")
	var lookups atomic.Int32
	e.lookupHost = func(ctx context.Context, _ string) ([]string, error) {
		if lookups.Add(1) > 1 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return []string{"127.0.0.1"}, nil
	}
	for range 3 {
		if addrs, err := e.resolve(t.Context(), "node.test"); len(addrs) != 1 || err != nil {
			t.Fatal(addrs, err)
		}
	}
	if n := lookups.Load(); n > 2 {
		t.Errorf("%d lookups, though one was under way", n)
	}
}
