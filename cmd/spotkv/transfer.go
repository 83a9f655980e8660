package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/driver/dispatch"
	"github.com/spotkv/spotkv/internal/ops/backup"
)

const (
	progressInterval = 2 * time.Second
	// seedPatience is how long a backup or restore waits for a seed to answer.
	seedPatience = 10 * time.Second
)

// transferFlags are the flags that backup and restore share.
type transferFlags struct {
	RateMB        float64       `name:"rate-mb" default:"50" help:"Most MB a second to move to or from the cluster. 0 is no limit."`
	Parallel      int           `default:"8" help:"Shards to work on at once."`
	Patience      time.Duration `default:"5m" help:"How long one shard may be unavailable before giving up."`
	S3Endpoint    string        `name:"s3-endpoint" placeholder:"URL" help:"An S3-compatible server to use in place of Amazon's."`
	S3Region      string        `name:"s3-region" placeholder:"REGION" help:"The bucket's region, if the environment does not give it."`
	S3MachineRole bool          `name:"s3-machine-role" help:"Allow S3 credentials from this instance's or container's metadata service."`
}

func (f *transferFlags) open(ctx context.Context, place string) (backup.Storage, error) {
	switch {
	case f.RateMB != 0 && !(f.RateMB >= 0.01 && f.RateMB <= 1e6):
		return nil, errors.New("--rate-mb must be 0, or from 0.01 to 1000000")
	case f.Parallel < 1 || f.Parallel > 256:
		return nil, errors.New("--parallel must be from 1 to 256")
	case f.Patience < 0:
		return nil, errors.New("--patience must not be negative")
	}
	return backup.OpenStorage(ctx, place, backup.S3Options{Endpoint: f.S3Endpoint, Region: f.S3Region, MachineRole: f.S3MachineRole})
}

// showing runs a job, and prints its progress at intervals even while it stands still.
func (f *transferFlags) showing(ctx context.Context, job func(backup.Options) error) error {
	var latest atomic.Pointer[backup.Progress]
	ended := make(chan error)
	go func() {
		ended <- job(backup.Options{Parallel: f.Parallel, Rate: f.RateMB * 1e6, Patience: f.Patience, Progress: func(p backup.Progress) { latest.Store(&p) }})
	}()
	started, ticks := time.Now(), time.Tick(progressInterval)
	for {
		select {
		case err := <-ended:
			if err != nil && ctx.Err() != nil {
				return fmt.Errorf("interrupted: %w", err)
			}
			return err
		case <-ticks:
			if p := latest.Load(); p != nil {
				fmt.Printf("%6v  %s %d of %d shards: %s\n", time.Since(started).Round(time.Second), p.Pass, p.Shards, p.AllShards, describeContents(p.Contents))
			}
		}
	}
}

func describeContents(c backup.Contents) string {
	return fmt.Sprintf("%s keys, %s scripts, %s", humanize.Comma(c.Keys), humanize.Comma(c.Scripts), humanize.Bytes(uint64(c.Bytes)))
}

func describeBackup(m *backup.Manifest) string {
	total, size := m.Total()
	return fmt.Sprintf("%d shards, %s (%s stored), with every write acknowledged before %s",
		len(m.Shards), describeContents(total), humanize.Bytes(uint64(size)), m.Started.Format(time.RFC3339))
}

func dialCluster(ctx context.Context, seeds []string, secretFile string) (*dispatch.Dispatcher, error) {
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	return dispatch.Dial(ctx, dispatch.Options{Seeds: seeds, SecretFile: secretFile})
}
