package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed/changes"
)

type changesCommand struct {
	From       string         `required:"" placeholder:"DIR|s3://BUCKET/PREFIX" help:"The place that 'backup --follow' was given."`
	Since      string         `placeholder:"now|start|TIME" help:"Where to begin, unless the checkpoint exists. 'start' begins with every key of the newest base. TIME is in RFC 3339."`
	Until      string         `placeholder:"now|TIME" help:"Exit after every write that was acknowledged before this time. Otherwise it keeps running."`
	Match      []string       `sep:"none" placeholder:"PATTERN" help:"Take only keys that fit this pattern, as SCAN reads it, such as 'order:*'. May be repeated."`
	Checkpoint string         `placeholder:"FILE" help:"Keep the position in this file, and go on from there."`
	SkipGaps   bool           `help:"Print a line where changes are missing, and go on. Otherwise it exits with 1 there."`
	Keyed      bool           `help:"Start each line with its key and a tab."`
	Exec       string         `xor:"sink" placeholder:"COMMAND" help:"Run this shell command on each batch of lines. The checkpoint passes a batch only if that exits with 0."`
	To         string         `xor:"sink" placeholder:"DIR|s3://BUCKET/PREFIX" help:"Write each batch there, as a gzipped file."`
	Batch      *time.Duration `placeholder:"DURATION" help:"How long a line may wait for more. It is 1m with --to, and otherwise 0s."`
	Patience   time.Duration  `default:"5m" help:"How long S3 may be unavailable before giving up."`
	s3WriteFlags
	configFlag
}

func (c *changesCommand) Run(ctx context.Context) error {
	reader, err := c.reader(ctx)
	if err != nil {
		return err
	}
	err = reader.Run(ctx)
	if ctx.Err() != nil && c.Until == "" {
		return nil //nolint:nilerr // that is how it ends
	}
	return err
}

func (c *changesCommand) reader(ctx context.Context) (r *changes.Reader, err error) {
	r = &changes.Reader{
		Checkpoint: c.Checkpoint, SkipGaps: c.SkipGaps, Format: changes.Format{Match: c.Match, Keyed: c.Keyed},
		Deliver: changes.ToWriter(os.Stdout), Gather: given(c.Batch, 0), Patience: c.Patience,
		Tell: func(sentence string) { fmt.Fprintln(os.Stderr, sentence) },
	}
	r.Since, err = changes.ParseSince(c.Since)
	if err != nil {
		return nil, fmt.Errorf("--since: %w", err)
	}
	r.Until, err = changes.ParseUntil(c.Until)
	switch {
	case err != nil:
		return nil, fmt.Errorf("--until: %w", err)
	case !r.Until.Time.IsZero() && r.Until.Time.Before(r.Since.Time):
		return nil, errors.New("--until is before --since")
	case r.Gather < 0 || c.Patience < 0:
		return nil, errors.New("--batch and --patience must not be negative")
	case c.To != "" && path.Clean(c.To) == path.Clean(c.From):
		return nil, errors.New("--to must not be the feed's own place")
	case c.Exec != "":
		r.Deliver = changes.ToCommand(c.Exec)
	case c.To != "":
		to, err := backup.OpenStorage(ctx, c.To, c.optionsFor(c.To, c.From))
		if err != nil {
			return nil, fmt.Errorf("--to: %w", err)
		}
		r.Deliver, r.Gather = changes.ToFiles(backup.Hurried(to), backup.Options{Patience: c.Patience}), given(c.Batch, time.Minute)
	}
	r.Place, err = backup.OpenStorage(ctx, c.From, c.optionsFor(c.From, c.To))
	if err != nil {
		return nil, fmt.Errorf("--from: %w", err)
	}
	return r, nil
}

// optionsFor returns the S3 options, unless they are only for the other place.
func (c *changesCommand) optionsFor(place, other string) backup.S3Options {
	inS3 := func(place string) bool { return strings.HasPrefix(strings.ToLower(place), "s3://") }
	if inS3(other) && !inS3(place) {
		return backup.S3Options{}
	}
	return c.writeOptions()
}
