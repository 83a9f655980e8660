package dispatch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

const shards = 256

// unanswered is the body of a request that the echoes ignore.
const unanswered = "unanswered"

// dialEchoes starts nodes that answer each request with its body, and a dispatcher.
func dialEchoes(t testing.TB, nodes int, secret string) *Dispatcher {
	atlas := wire.MapReply{Spec: cluster.Spec{ID: 1, Shards: shards, Cells: 1}, Planner: 1, Cursor: wire.MapCursor{Epoch: 1}, Format: cluster.BuildFormats.Oldest}
	networks, ready := make([]*transport.Transport, nodes), make(chan struct{})
	for i := range networks {
		id := cluster.NodeID(i + 1)
		var err error
		networks[i], err = transport.Listen("127.0.0.1:0", transport.Options{SecretFile: secret}, func(f *wire.Frame) {
			<-ready
			out := &wire.Frame{Header: wire.Header{Cluster: 1, From: id, To: f.From, Wall: f.Wall}, Replies: make([]wire.Reply, 0, len(f.Requests))}
			if len(f.Control) > 0 {
				out.Control = []wire.Control{&atlas}
			}
			for _, q := range f.Requests {
				if string(q.Body) != unanswered {
					out.Replies = append(out.Replies, wire.Reply{Seq: q.Seq, Attempt: q.Attempt, Body: q.Body})
				}
			}
			networks[i].Send(cluster.Contact{ID: f.From}, out)
		}, nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { networks[i].Close() })
		atlas.Machines = append(atlas.Machines, cluster.Machine{ID: id, Addr: networks[i].Addr().String()})
	}
	for shard := range shards {
		leader := cluster.NodeID(shard%nodes + 1)
		atlas.Routes = append(atlas.Routes, wire.Route{Shard: cluster.ShardID(shard), Term: 1, Leader: leader, Voters: []cluster.NodeID{leader}})
	}
	close(ready)
	d, err := Dial(t.Context(), Options{Seeds: []string{atlas.Machines[0].Addr}, SecretFile: secret, Hold: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d
}

func TestTheFormatIsKnownOnceDialReturns(t *testing.T) {
	if got := dialEchoes(t, 1, "").Format(); got != cluster.BuildFormats.Oldest {
		t.Errorf("the format is %d", got)
	}
}

func TestEachCallerGetsItsOwnReply(t *testing.T) {
	d := dialEchoes(t, 3, "")
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			results := make(chan router.Result, 1)
			for i := range 200 {
				body := fmt.Append(nil, caller, i)
				d.Submit(router.Call{To: d.Map().Start(cluster.ShardID(i)), Write: i%2 == 0, Body: body, Done: func(r router.Result) { results <- r }})
				if r := <-results; r.Err != nil || !bytes.Equal(r.Body, body) {
					t.Errorf("sent %q, got %q, %v", body, r.Body, r.Err)
				}
			}
		})
	}
	callers.Wait()
}

func TestAWriteThatIsGivenUpEndsBeforeItsHold(t *testing.T) {
	d := dialEchoes(t, 3, "")
	d.network.Close() // its connections end a moment later, so the write may still arrive
	ticket, results := new(router.Ticket), make(chan router.Result, 1)
	d.Submit(router.Call{Write: true, Ticket: ticket, Body: []byte(unanswered), Done: func(r router.Result) { results <- r }})
	d.GiveUp(ticket)
	if r := <-results; r.Err == nil || !strings.Contains(r.Err.Error(), "its caller stopped waiting") {
		t.Errorf("got %v", r.Err)
	}
}

func TestCloseEndsEveryCall(t *testing.T) {
	d := dialEchoes(t, 3, "")
	var calls, closers sync.WaitGroup
	for i := range 5000 {
		if i == 2000 {
			closers.Go(func() { d.Close() })
		}
		calls.Add(1)
		d.Submit(router.Call{Done: func(router.Result) { calls.Done() }})
		d.GiveUp(new(router.Ticket))
	}
	closers.Wait()
	calls.Wait()
	results := make(chan router.Result)
	d.Submit(router.Call{Write: true, Done: func(r router.Result) { results <- r }})
	if r := <-results; !errors.Is(r.Err, router.ErrNotApplied) {
		t.Fatalf("after Close: %v", r.Err)
	}
}

func TestDialSaysWhatIsWrong(t *testing.T) {
	unfounded, err := transport.Listen("127.0.0.1:0", transport.Options{}, func(*wire.Frame) {}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer unfounded.Close()
	for seed, cause := range map[string]string{"no-port": "HOST:PORT", unfounded.Addr().String(): "spotkv init"} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if _, err := Dial(ctx, Options{Seeds: []string{seed}}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v", seed, err)
		}
		cancel()
	}
}

// BenchmarkCalls keeps calls of 200 bytes in flight over TLS, one a goroutine.
func BenchmarkCalls(b *testing.B) {
	secret := filepath.Join(b.TempDir(), "secret")
	if err := transport.WriteSecret(secret); err != nil {
		b.Fatal(err)
	}
	for _, c := range []struct{ nodes, callers int }{{12, 1}, {12, 256}, {12, 2048}, {128, 2048}} {
		b.Run(fmt.Sprintf("nodes=%d/callers=%d", c.nodes, c.callers), func(b *testing.B) {
			d, body := dialEchoes(b, c.nodes, secret), make([]byte, 200)
			var started atomic.Int64
			var callers sync.WaitGroup
			b.ResetTimer()
			for range c.callers {
				callers.Go(func() {
					errs := make(chan error, 1)
					done := func(r router.Result) { errs <- r.Err }
					for started.Add(1) <= int64(b.N) {
						d.Submit(router.Call{To: d.Map().Start(rand.N[cluster.ShardID](shards)), Write: true, Body: body, Done: done})
						if err := <-errs; err != nil {
							b.Error(err)
						}
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
		})
	}
}
