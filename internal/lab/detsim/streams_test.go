package detsim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// addPings follows some of the frames to machines with an empty one.
func (w *world) addPings() {
	frames := 0
	w.ensnare(func(from, to *host, f *wire.Frame) bool {
		frames++
		if m := w.machineAt(to); frames%50 == 0 && m != nil {
			from.process.Send(cluster.Contact{ID: f.To, Addr: m.facts.Addr}, &wire.Frame{Header: f.Header})
		}
		return false
	})
}

var (
	dealtLine = regexp.MustCompile(`== (setup|create|dealt): .*`)
	// The faults of these profiles take no aim at the cluster's state, so their victims must be the same too.
	waveLine = regexp.MustCompile(`== (setup: |create: |fault: notice: |fault: reclaimed at its deadline: )[^,\n]*`)
)

// Which machine a fault strikes, and whether the promise allows it, can depend on who leads at that moment.
// Faults that are aimed at a step of the cluster's own work follow that work.
func TestAnExtraPingDealsNoSeedAgain(t *testing.T) {
	for seed := uint64(1); seed <= 4*seeds(6); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play := func(prepare func(*world)) (Result, []string) {
				var trace strings.Builder
				w := newWorld(seed, Options{Trace: Trace{To: &trace, Shard: "none", Node: "none"}})
				prepare(w)
				result := w.play()
				if result.Failure != nil {
					t.Errorf("%s\n%s", result.Failure.Check, result.Failure.Detail)
				}
				if p := w.setup.profile; (p == steady || p == waves) && seed%growthEvery != 0 {
					return result, waveLine.FindAllString(trace.String(), -1)
				}
				return result, dealtLine.FindAllString(trace.String(), -1)
			}
			plain, want := play(func(*world) {})
			pinged, got := play((*world).addPings)
			if plain.Hash == pinged.Hash {
				t.Fatal("no ping was sent")
			}
			if !slices.Equal(got, want) {
				t.Errorf("without the pings:\n%s\nwith them:\n%s", strings.Join(want, "\n"), strings.Join(got, "\n"))
			}
		})
	}
}
