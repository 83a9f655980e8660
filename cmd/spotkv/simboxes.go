package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/scenario/runner"
)

// boxFlags spread a run over several boxes. All but --box are the same on each.
type boxFlags struct {
	Boxes      []string      `group:"Across boxes" placeholder:"HOST" help:"Every box's name or IPv4 address."`
	Box        *int          `group:"Across boxes" placeholder:"I" help:"This box's place in that list, from 0."`
	Start      string        `group:"Across boxes" placeholder:"TIME" help:"When the traffic begins, in Unix seconds or RFC 3339. Every box must have loaded its data by then."`
	SecretFile string        `group:"Across boxes" placeholder:"FILE" help:"The cluster's secret, from spotkv secret."`
	Linger     time.Duration `group:"Across boxes" default:"1m" help:"How long machines stay up after the traffic, while all boxes read back."`
}

func (f *boxFlags) apply(ctx context.Context, opts *runner.Options) (err error) {
	switch {
	case len(f.Boxes) == 0 && (f.Box != nil || f.Start != "" || f.SecretFile != ""):
		return errors.New("--box, --start and --secret-file go with --boxes")
	case len(f.Boxes) == 0:
		return nil
	case f.Box == nil || f.Start == "" || f.SecretFile == "":
		return errors.New("--boxes needs --box, --start and --secret-file")
	case len(f.Boxes) > provider.MaxBoxes:
		return fmt.Errorf("a run spans at most %d boxes, not %d", provider.MaxBoxes, len(f.Boxes))
	case *f.Box < 0 || *f.Box >= len(f.Boxes):
		return fmt.Errorf("--box must be from 0 to %d", len(f.Boxes)-1)
	case f.Linger < 0:
		return errors.New("--linger cannot be negative")
	}
	if opts.Start, err = parseStart(f.Start); err != nil {
		return err
	}
	opts.Linger, opts.Boxes.Index = f.Linger, *f.Box
	if opts.Boxes.SecretFile, err = filepath.Abs(f.SecretFile); err != nil {
		return err
	}
	if _, err := os.Stat(f.SecretFile); err != nil {
		return err
	}
	if opts.Boxes.Addrs, err = resolveBoxes(ctx, f.Boxes); err != nil {
		return err
	}
	own, err := net.ListenUDP("udp4", &net.UDPAddr{IP: opts.Boxes.Addrs[*f.Box].AsSlice()})
	if err != nil {
		return fmt.Errorf("box %d is %s, which is not this box: %w", *f.Box, f.Boxes[*f.Box], err)
	}
	return own.Close()
}

func parseStart(text string) (time.Time, error) {
	start, err := time.Parse(time.RFC3339, text)
	if seconds, notNumber := strconv.ParseInt(text, 10, 64); notNumber == nil {
		start = time.Unix(seconds, 0)
	} else if err != nil {
		return start, fmt.Errorf("--start must be Unix seconds or like 2006-01-02T15:04:05Z, not %q", text)
	}
	if wait := time.Until(start); wait < 0 || wait > 24*time.Hour {
		return start, fmt.Errorf("--start is %s, but must be within a day from now", start.Format(time.RFC3339))
	}
	return start, nil
}

func resolveBoxes(ctx context.Context, hosts []string) (addrs []netip.Addr, _ error) {
	for _, host := range hosts {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return nil, fmt.Errorf("--boxes: %w", err)
		}
		// A box's own name often stands for a loopback address as well.
		addr := found[max(slices.IndexFunc(found, func(a netip.Addr) bool { return !a.IsLoopback() }), 0)].Unmap()
		if slices.Contains(addrs, addr) {
			return nil, fmt.Errorf("--boxes has %s twice", addr)
		}
		if len(addrs) > 0 && addr.IsLoopback() != addrs[0].IsLoopback() {
			return nil, fmt.Errorf("--boxes mixes loopback with other addresses: %s and %s", addrs[0], addr)
		}
		addrs = append(addrs, addr)
	}
	return addrs, nil
}

type simMergeCommand struct {
	Parts  []string `arg:"" help:"Every box's part."`
	Report string   `required:"" placeholder:"FILE" help:"Where to write the JSON report, with a page beside it."`
}

func (c *simMergeCommand) Run() error {
	var parts []*report.Part
	for _, path := range c.Parts {
		part, err := report.LoadPart(path)
		if err != nil {
			return err
		}
		parts = append(parts, part)
	}
	merged, err := report.Merge(parts)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(c.Report), 0o755); err != nil {
		return err
	}
	return present(merged, c.Report)
}
