//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

// result is what one store used under one load, after the warm-up.
type result struct {
	reading
	Operations, PerSecond, P50, P99 float64
	Problem                         string
}

// runSide runs one store and its load, in this process's network, until its input ends.
func runSide(o *options, index int) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
	defer stop()
	if err := raiseLoopback(); err != nil {
		return fmt.Errorf("turn the loopback on: %w", err)
	}
	dir, err := os.MkdirTemp(o.Dir, "yardstick")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	words := strings.Split(o.programs()[index], "@")
	s := &store{program: words[0], env: append(os.Environ(), words[1:]...), dir: dir}
	defer s.stop()
	start := s.startSpotkv
	if o.Floor != "" && index == 0 {
		start = s.startFloor
	}
	if err := start(ctx, o); err != nil {
		return fmt.Errorf("start %s: %w", s.program, err)
	}
	b, err := bench.New(bench.Redis(s.addrs, ""), bench.Data{Prefix: "bench:", Keys: o.Keys, ValueBytes: o.ValueBytes})
	if err != nil {
		return err
	}
	if err := b.Preload(ctx, max(8, o.Gateways), 4); err != nil {
		return err
	}
	for _, p := range append(s.nodes, s.gateways...) {
		p.countCalls()
	}
	time.Sleep(o.Settle)

	orders, reports := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for r := (result{}); ; {
		var measure string
		if err := errors.Join(reports.Encode(r), orders.Decode(&measure)); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if o.Hook != "" {
			time.AfterFunc(o.Warmup, func() { s.runHook(o.Hook, measure) })
		}
		if o.Profiles != "" {
			name := filepath.Join(o.Profiles, filepath.Base(s.program)+"-"+measure)
			go s.nodes[len(s.nodes)-1].profile(name+"-node.pb.gz", o.Warmup, o.Duration)
			go s.gateways[0].profile(name+"-gateway.pb.gz", o.Warmup, o.Duration)
		}
		if r, err = s.measure(ctx, b, o.load(measure)); err != nil {
			return err
		}
	}
}

func (s *store) measure(ctx context.Context, b *bench.Bench, load bench.Load) (result, error) {
	var readings []reading // at the start and at the end
	var trouble error
	b.Meter = func() time.Duration {
		r, err := s.read()
		readings, trouble = append(readings, r), errors.Join(trouble, err)
		return 0
	}
	run, err := b.Run(ctx, load)
	if err := errors.Join(err, trouble); err != nil {
		return result{}, err
	}
	return result{
		reading: readings[1].minus(readings[0]), Operations: run.PerSecond * load.Duration.Seconds(),
		PerSecond: run.PerSecond, P50: run.All.P50, P99: run.All.P99, Problem: run.Problem,
	}, nil
}

func (s *store) runHook(program, measure string) {
	ids := func(processes []*process) string {
		var list []string
		for _, p := range processes {
			list = append(list, strconv.Itoa(p.PID))
		}
		return strings.Join(list, ",")
	}
	hook := exec.Command(program, filepath.Base(s.program), measure, ids(s.nodes), ids(s.gateways))
	hook.Stdout, hook.Stderr = os.Stderr, os.Stderr
	if err := hook.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "run the hook:", err)
	}
}

func raiseLoopback() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, request)
}
