// Command peers compares spotkv with etcd, Dragonboat and Valkey. Run it through
// bench/compare, which builds the first three and pins this process to the load's
// cores. It is a module of its own so that they stay out of spotkv's dependencies.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/spotkv/spotkv/bench/peers/boat"
)

type options struct {
	Quick         bool        `help:"Take shorter samples."`
	Only          []string    `enum:"spotkv,etcd,dragonboat,valkey" default:"spotkv,etcd,dragonboat,valkey" help:"Which stores to run. Valkey needs valkey-server on the path."`
	Measures      []string    `enum:"light,mixed,unpipelined,hot,writes,wave" default:"light,mixed,unpipelined,hot,writes,wave" help:"What to measure."`
	Rounds        uint        `default:"1" help:"How many times to run the stores in turn. The table has the medians."`
	WaveRate      uint        `default:"5000" help:"Operations a second during the wave."`
	ServerCores   string      `env:"SERVER_CORES" default:"0-15" help:"The cores for all servers. LOAD_CORES, by default 16-23, sets those for the load."`
	Dir           string      `type:"existingdir" default:"/var/tmp" help:"Where to keep the stores' data during the run. It must be on a real disk."`
	Port          int         `default:"7560" help:"The first of thirteen loopback ports."`
	Spotkv        string      `default:"spotkv" help:"Another spotkv binary to run, such as an older commit's."`
	Shards        []int       `default:"44,256" help:"Run spotkv with each of these, and hold the first against the peers. 44 is what init gives its eleven machines."`
	Unordered     bool        `help:"Let spotkv apply a pipeline's requests on different keys in any order, as the other stores do."`
	ValkeyThreads int         `default:"8" help:"Valkey's I/O threads. With 1 its pipelines are somewhat quicker, and single requests far slower."`
	JSON          string      `type:"path" placeholder:"FILE" help:"Also write every round's figures to this file."`
	Dragonboat    boat.Tuning `embed:"" prefix:"dragonboat-"`
}

var peers = []store{
	{name: "etcd", start: startEtcd, rival: true},
	{name: "dragonboat", start: startDragonboat, pipelines: true, rival: true},
	{name: "valkey", start: startValkey, pipelines: true, counts: true, oneCopy: true},
}

// stores returns them all, with spotkv first.
func (o *options) stores() (all []store) {
	for _, shards := range o.Shards {
		start := func(ctx context.Context, o *options, s *servers) (*cluster, error) {
			return startSpotkv(ctx, o, s, shards)
		}
		all = append(all, store{name: fmt.Sprint("spotkv-", shards), start: start, pipelines: true, counts: true})
	}
	return append(all, peers...)
}

func (o *options) runs(s store) bool {
	return slices.ContainsFunc(o.Only, func(name string) bool { return strings.HasPrefix(s.name, name) })
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var cli struct {
		Compare options   `cmd:"" default:"withargs" help:"Run the stores in turn on the same work. This is the default."`
		Host    boat.Host `cmd:"" hidden:""`
	}
	parsed := kong.Parse(&cli, kong.Name("bench/compare"), kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}

func (o *options) wants(measures ...string) bool {
	return slices.ContainsFunc(measures, func(m string) bool { return slices.Contains(o.Measures, m) })
}

// Run compares the stores.
func (o *options) Run(ctx context.Context) error {
	debug.SetGCPercent(800) // gRPC's garbage must not make the load generator etcd's limit
	fmt.Printf("servers on cores %s, load on %d others\n", o.ServerCores, runtime.NumCPU())
	results := map[string][]*figures{}
	for range o.Rounds {
		for _, s := range o.stores() {
			if !o.runs(s) {
				continue
			}
			f, err := o.measure(ctx, s)
			if err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			results[s.name] = append(results[s.name], f)
		}
	}
	o.printTable(results)
	if o.JSON == "" {
		return nil
	}
	data, err := json.MarshalIndent(results, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(o.JSON, data, 0o644)
}
