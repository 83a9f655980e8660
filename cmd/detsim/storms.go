package main

import (
	"errors"
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/lab/detsim"
)

// stormFlags say which storms to play in a busy cell, and what to show of them.
type stormFlags struct {
	names, kinds string
	full, frames bool
}

func (f *stormFlags) register() {
	flag.StringVar(&f.names, "storm", "", "play these in a busy cell: all, or some of loss,two-losses,notice,pause,restart,burst,starved-pools,starved-boxes,busy-hosts,short-loss,peak-loss")
	flag.BoolVar(&f.full, "full", false, "with -storm: a full cell, of 125 spot nodes and 256 gateways")
	flag.StringVar(&f.kinds, "kinds", "", "with -storm and -seed: show the kinds that match this pattern, not those that vary most")
	flag.BoolVar(&f.frames, "frames", false, "with -storm and -seed: count frames by their first message, not messages")
}

// play runs each storm with some seeds. With tables it also prints every second of each.
func (f *stormFlags) play(from, count uint64, tables bool, options detsim.Options) (passed bool, err error) {
	storms, err := detsim.StormsNamed(strings.Split(f.names, ","))
	if err != nil {
		return false, err
	}
	kinds, err := regexp.Compile(f.kinds)
	if err != nil {
		return false, fmt.Errorf("-kinds: %w", err)
	}
	size := detsim.SmallCell
	if f.full {
		size = detsim.FullCell
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, storm := range storms {
		for seed := from; seed < from+count; seed++ {
			workers.Go(func() error {
				r := detsim.RunStorm(storm, size, seed, options)
				text := fmt.Sprintf("%s, seed %d: %s\n", storm.Name, seed, r.Summary)
				if tables && r.Report != nil {
					text = fmt.Sprintf("\n%s\n%s%s", r.Report.SecondsTable(), r.Report.KindsTable(kinds, f.frames), text)
				}
				for _, failure := range r.Failures {
					text += fmt.Sprintf("  FAILED: %s: %s\n", failure.Check, failure.Detail)
				}
				if fmt.Print(text); len(r.Failures) > 0 {
					return errStormFailed
				}
				return nil
			})
		}
	}
	return workers.Wait() == nil, nil
}

var errStormFailed = errors.New("a check did not hold")
