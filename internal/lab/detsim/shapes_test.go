package detsim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
)

var compareShapes = flag.Bool("shapes", false, "compare the shapes of a read")

func TestShapesOfARead(t *testing.T) {
	if !*compareShapes {
		t.Skip("needs -shapes")
	}
	for _, shape := range []string{"poll", "chain", "leader"} {
		for _, traffic := range []string{"quiet", "skewed", "hot", "cold", "slow"} {
			t.Run(traffic+"/"+shape, func(t *testing.T) {
				t.Parallel()
				rate, skew := 7200.0, 0.99
				if traffic == "quiet" {
					rate, skew = 2400, 0
				}
				inShop(t, rate, skew, func(s *shop) {
					if s.atLeader = shape == "leader"; traffic == "hot" {
						s.hotShare = 0.334
					}
					s.pass(time.Second)
					if s.clear(); traffic == "slow" {
						s.leader(s.shardOf(5)).slow = latePackets
					}
					jobs := s.reached["state: evaluation by a worker"]
					s.pass(1500 * time.Millisecond)
					busiest := 0
					for _, n := range s.polled {
						busiest = max(busiest, n)
					}
					slices.Sort(s.reads)
					t.Logf("p99.9 %v, %.3f disk reads, busiest %.0f/s; %v", s.reads[len(s.reads)*999/1000],
						float64(s.reached["state: evaluation by a worker"]-jobs)/s.operations, float64(busiest)/1.5, &s.bill)
				}, func(w *world, o *router.Options) {
					if o.Chain = shape == "chain"; traffic == "cold" {
						w.setup.checkpointBytes = 32 << 10
					}
				})
			})
		}
	}
}
