// Command peers compares spotkv with etcd. Run it through bench/compare, which
// builds both and pins this process to the load's cores. It is a module of its
// own so that etcd stays out of spotkv's dependencies.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"
)

type options struct {
	Quick       bool   `help:"Take shorter samples: about two minutes in all."`
	Only        string `enum:"both,spotkv,etcd" default:"both" help:"Which store to run: ${enum}."`
	ServerCores string `env:"SERVER_CORES" default:"0-15" help:"The cores for all servers. LOAD_CORES, by default 16-23, sets those for the load."`
	Dir         string `type:"existingdir" default:"/var/tmp" help:"Where to keep the stores' data during the run. It must be on a real disk."`
	Port        int    `default:"7560" help:"The first of eleven loopback ports."`
	Spotkv      string `default:"spotkv" help:"Another spotkv binary to run, such as an older commit's."`
	JSON        string `type:"path" placeholder:"FILE" help:"Also write the figures to this file."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var o options
	kong.Parse(&o, kong.Name("bench/compare"), kong.Description("Run spotkv and etcd in turn on the same work.")).
		FatalIfErrorf(o.run(ctx))
}

func (o *options) run(ctx context.Context) error {
	debug.SetGCPercent(800) // gRPC's garbage must not make the load generator etcd's limit
	fmt.Printf("servers on cores %s, load on %d others\n", o.ServerCores, runtime.NumCPU())
	results := map[string]*figures{}
	for _, s := range []store{
		{name: "spotkv", start: startSpotkv, redis: true},
		{name: "etcd", start: startEtcd},
	} {
		if o.Only != "both" && o.Only != s.name {
			continue
		}
		f, err := o.measure(ctx, s)
		if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		results[s.name] = f
	}
	printTable(results["spotkv"], results["etcd"])
	if o.JSON == "" {
		return nil
	}
	data, err := json.MarshalIndent(results, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(o.JSON, data, 0o644)
}
