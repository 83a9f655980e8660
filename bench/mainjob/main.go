//go:build linux

// Mainjob plays the main job on several builds in turn, and prints the medians and ranges of its tail and its cost.
// The working tree's traffic and simulated provider drive each build's own nodes and gateways. From the repository's root:
//
//	go run ./bench/mainjob c609a51 0165adb7 .
//
// It needs 32 quiet cores, and about a minute for each run. docs/performance.md has the method and the figures.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
)

type options struct {
	Builds       []string `arg:"" help:"Each is a commit, a program, or a folder of source such as '.'. Variables may follow, as in 0165adb7@SPOTKV_TICK=never. No other SPOTKV_ variable reaches a simulated machine."`
	Rows         []string `default:"quiet-calm,quiet-notice,quiet-silent,uneven-calm,uneven-notice,uneven-silent,uneven-busy" help:"Names of files in scenarios/."`
	Seeds        []uint   `default:"1,2,3" help:"One for each round, in which all builds meet the same weather and requests."`
	Pipeline     int      `default:"4" help:"The most requests in one round trip."`
	Transactions float64  `placeholder:"SHARE" help:"The share of writes in transactions across tags. There are none by default, because c609a51 refuses them."`
	Rate         int      `help:"Replace every row's operations a second."`
	UnevenCores  int      `default:"8" help:"The processors for a row on uneven hosts. Other rows take all."`
	Disks        string   `default:"/dev/shm" type:"existingdir" help:"Where the nodes' disks go."`
	Out          string   `placeholder:"DIR" help:"Keep the programs, reports and output here. What it already has is not built or played again."`
	Plot         string   `placeholder:"FILE" help:"Draw the first row's p99 of writes, second by second, in this SVG file."`
}

func main() {
	var o options
	cli := kong.Parse(&o, kong.Description("Plays the main job on several builds in turn."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli.FatalIfErrorf(o.compare(ctx))
}

// compare fails if any run had a wrong answer, lost a write or could not be played.
func (o *options) compare(ctx context.Context) (err error) {
	rows, err := loadRows(o.Rows)
	if err != nil {
		return err
	}
	if o.Out == "" {
		if o.Out, err = os.MkdirTemp("", "mainjob-"); err != nil {
			return err
		}
		fmt.Println("Programs, reports and output go to", o.Out)
	}
	if o.Out, err = filepath.Abs(o.Out); err != nil {
		return err
	}
	driver, err := o.build(ctx, ".")
	if err != nil {
		return fmt.Errorf("build the working tree, whose root must be the current folder: %w", err)
	}
	var builds []build
	for _, name := range o.Builds {
		b, err := o.build(ctx, name)
		if err != nil {
			return fmt.Errorf("build %s: %w", name, err)
		}
		builds = append(builds, b)
	}
	var runs []run
	var failures error
	for _, seed := range o.Seeds {
		// Each round begins with another build, so that none always follows the same one.
		first := int(seed % uint(len(builds)))
		for _, row := range rows {
			for _, b := range slices.Concat(builds[first:], builds[:first]) {
				r := run{row: row, build: b, seed: seed}
				err := o.play(ctx, driver, &r)
				if ctx.Err() != nil {
					return ctx.Err()
				}
				failures = errors.Join(failures, err)
				runs = append(runs, r)
			}
		}
	}
	fmt.Printf("\nUp to %d requests in a round trip, and %g%% of the writes in transactions across tags. Medians, with ranges:\n\n", o.Pipeline, 100*o.Transactions)
	printTable(os.Stdout, rows, builds, runs)
	if o.Plot != "" {
		return errors.Join(failures, os.WriteFile(o.Plot, []byte(plot(rows[0], builds, runs)), 0o644))
	}
	return failures
}
