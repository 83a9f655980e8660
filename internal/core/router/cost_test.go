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
	for _, shards := range []uint32{256, 200_000} {
		b.Run(fmt.Sprint(shards), func(b *testing.B) {
			w, random := &echoWorld{world: newWorld(b, shards)}, rand.New(rand.NewPCG(1, 2))
			w.answers.Header = wire.Header{Cluster: w.spec.ID, From: 1, To: session, Wall: w.running()}
			w.router, w.wake = New(Options{Session: session, Seeds: []string{"node2"}}, w, random), w.now
			w.run(10 * ms)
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
