// Command peak measures what an operation costs. It starts a fresh cluster for each build in turn, applies some loads, and prints
// the rate, the p99, and the processor time of the nodes and of the gateways. Run it on other cores than --server-cores.
// docs/performance.md has examples.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

type options struct {
	Loads       []load        `arg:"" help:"Each is [u|c|g]CONNECTIONSxDEPTH[r|w][@RATE]: u for unordered, c for the cluster port, g for callers of one Go client, r or w for all reads or writes in place of 70% reads, and a rate for an open loop."`
	Spotkv      []string      `default:"spotkv" help:"The builds to run in turn."`
	Rounds      int           `default:"1"`
	Shards      int           `default:"256" help:"Zero is what the build founds a cluster with."`
	Nodes       int           `default:"6"`
	Gateways    int           `default:"1"`
	TLS         bool          `help:"Clients use TLS."`
	FullFleet   bool          `help:"Put stand-ins for the 2,060 nodes and 200,000 shards of scenarios/larkfield.yaml behind the gateways."`
	Keys        int           `default:"200000"`
	Warmup      time.Duration `default:"1s"`
	Duration    time.Duration `default:"3s"`
	ServerCores string        `env:"SERVER_CORES" default:"0-15"`
	Dir         string        `type:"existingdir" default:"/var/tmp" help:"Where to keep the data. It should be on a real disk."`
	Port        int           `default:"7560" help:"The first of a few loopback ports."`
	Perf        string        `type:"existingdir" help:"Record each load with perf, into this directory."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var cli struct {
		Run      options  `cmd:"" default:"withargs"`
		StandIns standIns `cmd:"" hidden:""`
	}
	debug.SetGCPercent(800)
	parsed := kong.Parse(&cli, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}

// load is a bench.Load, and how its connections are opened.
type load struct {
	bench.Load
	name string
	// way is the letter before it, or empty.
	way string
}

var loadSyntax = regexp.MustCompile(`^([ucg]?)(\d+)x(\d+)([rw]?)(?:@(\d+))?$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *load) UnmarshalText(text []byte) error {
	parts := loadSyntax.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf("%q is no load: try 4096x1 or u32x192w", text)
	}
	l.name = parts[0]
	l.way = parts[1]
	l.Connections, _ = strconv.Atoi(parts[2]) // Load.Validate refuses what is out of range
	l.Pipeline, _ = strconv.Atoi(parts[3])
	l.ReadShare = map[string]float64{"": 0.7, "r": 1, "w": 0}[parts[4]]
	l.Rate, _ = strconv.Atoi(parts[5])
	return nil
}

// Run prints a line for each build in each round.
func (o *options) Run(ctx context.Context) error {
	for range o.Rounds {
		for _, build := range o.Spotkv {
			err := o.measure(ctx, build)
			if err != nil {
				return fmt.Errorf("%s: %w", build, err)
			}
		}
	}
	return nil
}

func (o *options) measure(ctx context.Context, build string) error {
	s, err := o.start(ctx, build)
	if err != nil {
		return err
	}
	defer s.stop()
	data := bench.Standard
	data.Keys = o.Keys
	dial := s.ways["u"]
	b, err := bench.New(func(ctx context.Context, n int) (bench.Conn, error) { return dial(ctx, n) }, data)
	if err != nil {
		return err
	}
	err = b.Preload(ctx, 16, 128)
	if err != nil {
		return err
	}
	var figures []string
	for _, l := range o.Loads {
		dial = s.ways[l.way]
		l.Warmup, l.Duration = o.Warmup, o.Duration
		m := meter{servers: s}
		if o.Perf != "" {
			m.profile = filepath.Join(o.Perf, filepath.Base(build)+"-"+l.name+".data")
		}
		b.Meter = m.read
		result, err := b.Run(ctx, l.Load)
		if err != nil {
			return err
		}
		figures = append(figures, l.name+" "+m.describe(result))
	}
	fmt.Println(filepath.Base(build), strings.Join(figures, " | "))
	return nil
}
