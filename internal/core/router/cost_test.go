package router

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// echoWorld answers requests at no cost.
type echoWorld struct {
	*world
	answers wire.Frame
}

func (w *echoWorld) Send(to cluster.Contact, f *wire.Frame) {
	if len(f.Requests) == 0 {
		w.world.Send(to, f)
	}
	for i := range f.Requests {
		w.answers.Replies = append(w.answers.Replies, wire.Reply{Seq: f.Requests[i].Seq, Attempt: 1, Term: 1})
	}
}

func BenchmarkPlainWrite(b *testing.B) {
	for shards, depth := range map[uint32]cluster.Depth{256: 0, 200_000: 0, 200: 10} {
		b.Run(fmt.Sprint(shards, " at depth ", depth), func(b *testing.B) {
			w, random := &echoWorld{world: newWorld(b, shards)}, rand.New(rand.NewPCG(1, 2))
			w.answers.Header = wire.Header{Cluster: w.spec.ID, From: 1, To: session, Wall: w.running()}
			w.router, w.wake = New(Options{Session: session, Seeds: []string{"node2"}}, w, random), w.now
			w.run(10 * ms)
			for id := range cluster.ShardID(shards << depth) {
				w.router.routes.takePlanned([]wire.Route{{Shard: id, Depth: depth, Term: 1, Leader: 1, Voters: []cluster.NodeID{1, 2, 3, 4, 5}}})
			}
			for part := range uint64(1 << 21) { // as after a few seconds of traffic
				w.router.routes.serving(cluster.Point(part << 43))
			}
			r, body, open := w.router, []byte("body"), 0
			done := func(result Result) {
				if open--; result.Err != nil {
					b.Fatal(result.Err)
				}
			}
			for b.Loop() {
				tag := random.Uint64()
				r.Submit(Call{Tag: tag, Write: true, Patience: Exempt, Body: body, Done: done})
				if open++; open >= 32 {
					r.Flush()
					r.Receive(&w.answers)
					w.answers.Replies = w.answers.Replies[:0]
					r.Flush()
				}
			}
		})
	}
}
