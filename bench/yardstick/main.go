//go:build linux

// Yardstick runs several stores at the same moment under the same load, and prints what an operation
// costs each. Whatever else the host does then slows them alike, so small differences show.
// journal/release-0.7/benchmarks.md describes it. The cost of a fleet's operation is measured by
//
//	taskset -c 0-7 yardstick OLD NEW --dir DISK --nodes 12 --gateways 12 --shards 1200 --measures mixed --rounds 3
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

type options struct {
	Spotkv     []string      `arg:"" help:"Builds of spotkv. Each, like the floor, may have variables of its own: spotkv@GOGC=400@GODEBUG=gctrace=1."`
	Floor      string        `help:"A program that only sends spotkv's messages and makes its syncs."`
	Measures   []string      `default:"read,write,mixed" enum:"read,write,mixed,peak-read,peak-write,peak-mixed,peak-wide,peak-pipelined" help:"Any of ${enum}."`
	Rounds     int           `default:"1" help:"How often to take all the measures."`
	InTurn     bool          `help:"Load one store at a time, as peaks need."`
	Unordered  bool          `help:"Start the gateways with --unordered."`
	Hook       string        `help:"A program to run after each warm-up, such as a profiler. It gets the store's name, the measure, and the process ids of the nodes and of the gateways, each with commas."`
	Nodes      int           `default:"6" help:"Spot nodes."`
	Gateways   int           `default:"1" help:"Gateways, dealt to three zones."`
	Shards     int           `default:"256" help:"Shards of spotkv."`
	Rate       int           `default:"300" help:"Operations a second for each node, except at a peak."`
	Keys       int           `default:"20000" help:"How many keys."`
	ValueBytes int           `default:"1024" help:"The size of each value."`
	Settle     time.Duration `default:"5s" help:"The pause after the keys are written."`
	Warmup     time.Duration `default:"3s" help:"How long each load runs before it is measured."`
	Duration   time.Duration `default:"10s" help:"How long each is measured."`
	Dir        string        `default:"/dev/shm" type:"existingdir" help:"Where the disks go."`
	Profiles   string        `type:"existingdir" help:"Write CPU profiles of a node and a gateway here, which costs some CPU."`
	// Side is set in the copies of this program that each run one store.
	Side *int `hidden:""`
}

// programs has the floor first, if there is one.
func (o *options) programs() []string {
	if o.Floor == "" {
		return o.Spotkv
	}
	return append([]string{o.Floor}, o.Spotkv...)
}

func (o *options) load(measure string) bench.Load {
	light := bench.Load{Connections: max(64, 16*o.Gateways, o.Rate*o.Nodes/20), Pipeline: 1, Rate: o.Rate * o.Nodes}
	peak := bench.Load{Connections: 256, Pipeline: 1}
	with := func(l bench.Load, reads float64) bench.Load {
		l.ReadShare, l.Warmup, l.Duration = reads, o.Warmup, o.Duration
		return l
	}
	return map[string]bench.Load{
		"read": with(light, 1), "write": with(light, 0), "mixed": with(light, 0.7),
		"peak-read": with(peak, 1), "peak-write": with(peak, 0), "peak-mixed": with(peak, 0.7),
		"peak-wide":      with(bench.Load{Connections: 2048, Pipeline: 1}, 0.7),
		"peak-pipelined": with(bench.Load{Connections: 32, Pipeline: 64}, 0.7),
	}[measure]
}

func main() {
	var o options
	command := kong.Parse(&o)
	if o.Side != nil {
		command.FatalIfErrorf(runSide(&o, *o.Side))
	} else {
		command.FatalIfErrorf(compare(&o))
	}
}

// compare starts a side for each program, and keeps them in step. A side reports once
// when it is ready, and then once for each measure that it is sent.
func compare(o *options) error {
	var names []string
	var orders []*json.Encoder
	var reports []*json.Decoder
	for i, program := range o.programs() {
		side := exec.Command("/proc/self/exe", append(os.Args[1:], fmt.Sprint("--side=", i))...)
		side.Stderr, side.SysProcAttr = os.Stderr, ownNetwork()
		in, err := side.StdinPipe()
		if err != nil {
			return err
		}
		out, err := side.StdoutPipe()
		if err != nil {
			return err
		}
		if err := side.Start(); err != nil {
			return fmt.Errorf("start a process in a network namespace: %w", err)
		}
		defer side.Wait() //nolint:errcheck // it has said what went wrong
		defer in.Close()
		names, orders, reports = append(names, nameOf(program)), append(orders, json.NewEncoder(in)), append(reports, json.NewDecoder(out))
	}
	results := make([]result, len(names))
	gather := func(from, to int) error {
		for i := from; i < to; i++ {
			if err := reports[i].Decode(&results[i]); err != nil {
				return fmt.Errorf("%s has stopped", names[i])
			}
		}
		return nil
	}
	if err := gather(0, len(names)); err != nil {
		return err
	}
	atOnce := len(names)
	if o.InTurn {
		atOnce = 1
	}
	for _, measure := range slices.Repeat(o.Measures, o.Rounds) {
		for from := 0; from < len(names); from += atOnce {
			for _, order := range orders[from:][:atOnce] {
				_ = order.Encode(measure) // gather notices
			}
			if err := gather(from, from+atOnce); err != nil {
				return err
			}
		}
		printTable(measure, names, results)
	}
	return nil
}

// nameOf leaves out the directory of a program.
func nameOf(program string) string {
	path, _, _ := strings.Cut(program, "@")
	return filepath.Base(path) + program[len(path):]
}

// ownNetwork gives a side a loopback of its own, with its own ports and count of packets.
func ownNetwork() *syscall.SysProcAttr {
	attr := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if os.Geteuid() != 0 {
		attr.Cloneflags |= syscall.CLONE_NEWUSER
		attr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return attr
}
