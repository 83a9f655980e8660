//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/scenario"
	"github.com/spotkv/spotkv/internal/lab/weather"
)

// row is a scenario that every build plays.
type row struct {
	name, path string
	uneven     bool
}

func loadRows(names []string) (rows []row, err error) {
	for _, name := range names {
		path, err := filepath.Abs(filepath.Join("scenarios", name+".yaml"))
		if err != nil {
			return nil, err
		}
		s, err := scenario.Load(path, scenario.Overrides{})
		if err != nil {
			return nil, err
		}
		rows = append(rows, row{name: name, path: path, uneven: s.Weather != weather.Weather{}})
	}
	return rows, nil
}

// run is one build in one row. Its report is nil if it could not be played.
type run struct {
	row    row
	build  build
	seed   uint
	report *report.Report
}

// play fills in a run's report, and plays the run unless Out has that already.
func (o *options) play(ctx context.Context, driver build, r *run) (err error) {
	// The name has every option that changes a run, so that a report of other traffic is never taken for this one's.
	name := fmt.Sprintf("%s_%s_pipeline%d_transactions%g_rate%d_cores%d_seed%d",
		r.row.name, r.build.name, o.Pipeline, o.Transactions, o.Rate, o.UnevenCores, r.seed)
	stem := filepath.Join(o.Out, url.PathEscape(name))
	title := fmt.Sprintf("%s, %s, seed %d", r.row.name, r.build.name, r.seed)
	fresh := !exists(stem + ".json")
	var played error
	if fresh {
		played = o.simulate(ctx, driver, r, stem)
	}
	r.report, err = report.Load(stem + ".json")
	if err != nil {
		return fmt.Errorf("%s has no report; see %s.txt: %w", title, stem, errors.Join(played, err))
	}
	if fresh {
		fmt.Printf("%s: %s\n", title, describe(r.report))
	}
	if !r.report.Passed {
		return fmt.Errorf("%s was not safe; see %s.txt", title, stem)
	}
	return nil
}

// simulate plays a run with only the limits on safety, and leaves its files at a stem.
func (o *options) simulate(ctx context.Context, driver build, r *run, stem string) error {
	text := fmt.Sprintf("extends: [%q]\ntraffic: {pipeline: %d, transactions: %g}\nlimits: {majority_kept: true}\n", r.row.path, o.Pipeline, o.Transactions)
	if err := os.WriteFile(stem+".yaml", []byte(text), 0o644); err != nil {
		return err
	}
	disks, err := os.MkdirTemp(o.Disks, "mainjob-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(disks)
	output, err := os.Create(stem + ".txt")
	if err != nil {
		return err
	}
	defer output.Close()
	words := []string{
		driver.program, "sim", "run", stem + ".yaml", "--dir", disks, "--report", stem + ".json",
		"--servers", r.build.program, "--seed", fmt.Sprint(r.seed), "--rate", strconv.Itoa(o.Rate),
	}
	if r.row.uneven {
		cores, err := firstCores(o.UnevenCores)
		if err != nil {
			return err
		}
		words = append([]string{"taskset", "--cpu-list", cores}, words...)
	}
	cmd := exec.CommandContext(ctx, words[0], words[1:]...)
	cmd.Env = append(os.Environ(), r.build.variables...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Run(); err != nil {
		return errors.Join(err, os.CopyFS(stem+".logs", os.DirFS(filepath.Join(disks, "logs"))))
	}
	return nil
}

// firstCores lists some of the processors that this process may use.
func firstCores(count int) (string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return "", err
	}
	if count < 1 || count > allowed.Count() {
		return "", fmt.Errorf("--uneven-cores must be from 1 to %d here, not %d", allowed.Count(), count)
	}
	var cores []string
	for cpu := 0; len(cores) < count; cpu++ {
		if allowed.IsSet(cpu) {
			cores = append(cores, strconv.Itoa(cpu))
		}
	}
	return strings.Join(cores, ","), nil
}
