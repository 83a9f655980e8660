package detsim

import (
	"flag"
	"os"
	"runtime/debug"
	"testing"
)

// Without it each test plays a sample, so that the package takes about 90 s of one core.
var allSeeds = flag.Bool("all-seeds", false, "play every seed and case of each test, and require every hazard")

var trace = flag.String("events", "", `write the events of a directed test: "some", or "all" with the messages`)

var timing = flag.Uint64("timing", 0, "play another deal of the delays, to see whether a test relies on luck")

// traced returns the options that the flags ask for.
func traced() Options {
	options := Options{Timing: *timing}
	if *trace != "" {
		options.Trace = Trace{To: os.Stdout, Messages: *trace == "all"}
	}
	return options
}

func TestMain(m *testing.M) {
	// A run's live heap is small, so at Go's default the collector would hardly rest.
	debug.SetGCPercent(400)
	m.Run()
}

// seeds returns how many seeds a test plays: all of them with -all-seeds, and otherwise one.
func seeds(all uint64) uint64 {
	if *allSeeds {
		return all
	}
	return 1
}

// onlyWithAllSeeds skips a costly case, of which a like one always runs.
func onlyWithAllSeeds(t *testing.T) {
	if !*allSeeds {
		t.Skip("it needs -all-seeds")
	}
}

// costly skips a test that takes seconds to measure a cost or a delay, or repeats another in a second mode,
// unless -all-seeds or -run asks for it.
func costly(t *testing.T) {
	if flag.Lookup("test.run").Value.String() == "" {
		onlyWithAllSeeds(t)
	}
}
