package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/dispatch"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	progressInterval = 2 * time.Second
	// seedTimeout is how long a transfer waits for a seed to answer.
	seedTimeout = 10 * time.Second
	// These are the defaults for data that passes through this process.
	ownRateMB, ownParallel = 50, 8
)

// copyFlags are the flags of the commands that read a whole cluster.
type copyFlags struct {
	operatorFlags
	Zone string `help:"Copy from replicas in this zone where there are any."`
}

func (f *copyFlags) withSource(ctx context.Context, use func(backup.Source) error) error {
	session, err := dialCluster(ctx, f.Seed, f.SecretFile)
	if err != nil {
		return err
	}
	defer session.Close()
	return use(backup.Source{
		Cluster: session, Seeds: f.Seed, SecretFile: f.SecretFile, Zone: cluster.ZoneID(f.Zone),
		CutOff: func() error { return session.Reach().CutOff },
	})
}

// loadFlags are the flags of the commands that fill one.
type loadFlags struct {
	Seed       []string `placeholder:"HOST:PORT" help:"Any nodes of the cluster to write into. Not needed with --verify-only."`
	SecretFile string   `placeholder:"FILE" help:"The cluster's secret. Required off loopback."`
	configFlag
	VerifyOnly bool            `help:"Read and check everything, and change no cluster."`
	Existing   backup.Existing `default:"refuse" enum:"refuse,keep,overwrite" help:"If the cluster holds keys: refuse, keep them and add the rest, or overwrite those that both have."`
	Match      []string        `sep:"none" placeholder:"PATTERN" help:"Take only keys that fit this pattern, as SCAN reads it, such as 'cart:*'. May be repeated."`
	Afresh     bool            `help:"Start from the beginning, even if an earlier run was interrupted."`
}

func (f *loadFlags) check() error {
	if len(f.Seed) == 0 && !f.VerifyOnly {
		return errors.New("--seed is required, unless with --verify-only")
	}
	return nil
}

func (f *loadFlags) report(verb string, t command.Tally, err error) error {
	switch {
	case errors.Is(err, backup.ErrNotEmpty):
		return fmt.Errorf("%w\nNothing was changed. Use an empty cluster, or pass --existing=keep or --existing=overwrite. "+
			"Neither deletes a key, and with keep the cluster's values stay, however old they are", err)
	case errors.Is(err, backup.ErrCannotResume):
		return fmt.Errorf("%w\nNo key was changed. Empty the cluster and run it again. Or pass --existing=keep to add every key that is missing, "+
			"or --existing=overwrite --afresh to replace the others too. Both bring back deleted keys", err)
	case err != nil && !errors.Is(err, backup.ErrRefused):
		return err
	}
	fmt.Printf("%s %s keys. %s were there already, and %s have expired.\n", verb, humanize.Comma(t.Written), humanize.Comma(t.Kept), humanize.Comma(t.Expired))
	if t.Kept > 0 && f.Existing == backup.Keep {
		fmt.Fprintf(os.Stderr, "Those %s keys keep the values that the cluster had, which may be older. --existing=overwrite replaces them.\n", humanize.Comma(t.Kept))
	}
	return err
}

type s3Flags struct {
	S3Endpoint    string `name:"s3-endpoint" placeholder:"URL" help:"An S3-compatible server to use in place of Amazon's."`
	S3Region      string `name:"s3-region" placeholder:"REGION" help:"The bucket's region, if the environment does not give it."`
	S3MachineRole bool   `name:"s3-machine-role" help:"Allow S3 credentials from this instance's or container's metadata service."`
}

func (f *s3Flags) open(ctx context.Context, place string) (backup.Storage, error) {
	return backup.OpenStorage(ctx, place, f.options())
}

func (f *s3Flags) options() backup.S3Options {
	return backup.S3Options{Endpoint: f.S3Endpoint, Region: f.S3Region, MachineRole: f.S3MachineRole}
}

// s3WriteFlags are those of the commands that put files in a bucket.
type s3WriteFlags struct {
	s3Flags
	S3Encryption   string `name:"s3-encryption" placeholder:"KIND" help:"Ask the server to encrypt each file: AES256, aws:kms or aws:kms:dsse. Otherwise the bucket's default holds."`
	S3KMSKey       string `name:"s3-kms-key" placeholder:"KEY" help:"The id or ARN of the key, for aws:kms."`
	S3StorageClass string `name:"s3-storage-class" placeholder:"CLASS" help:"The storage class of each file, such as STANDARD_IA."`
}

func (f *s3WriteFlags) writeOptions() backup.S3Options {
	options := f.options()
	options.NewObjects = backup.NewObjects{Encryption: f.S3Encryption, KMSKey: f.S3KMSKey, StorageClass: f.S3StorageClass}
	return options
}

// transferFlags are the flags that backup, restore, export and import share.
type transferFlags struct {
	RateMB   *float64      `name:"rate-mb" placeholder:"50" help:"Most MB a second to move to or from the cluster. 0 is no limit. The default holds only for data that passes through this process."`
	Parallel *int          `placeholder:"${parallel=8}" help:"${parallel_help=Shards to work on at once. The default holds only for data that passes through this process.}"`
	Patience time.Duration `default:"5m" help:"How long ${patience_help=one shard, or S3,} may be unavailable before giving up."`
}

func given[T any](flag *T, otherwise T) T {
	if flag == nil {
		return otherwise
	}
	return *flag
}

// fleet lets the nodes move the data.
func (f *transferFlags) fleet(seeds []string, secretFile string) *backup.Fleet {
	return &backup.Fleet{Seeds: seeds, SecretFile: secretFile, Parallel: given(f.Parallel, 0), Rate: given(f.RateMB, 0) * 1e6, Unable: func(why error) {
		fmt.Fprintf(os.Stderr, "All data will pass through this process, since the nodes cannot move it: %v\n", why)
	}}
}

func (f *transferFlags) check() error {
	switch rate, parallel := given(f.RateMB, 0), given(f.Parallel, 1); {
	case rate != 0 && !(rate >= 0.01 && rate <= 1e6):
		return errors.New("--rate-mb must be 0, or from 0.01 to 1000000")
	case parallel < 1 || parallel > 256:
		return errors.New("--parallel must be from 1 to 256")
	case f.Patience < 0:
		return errors.New("--patience must not be negative")
	}
	return nil
}

// showing runs a job. At intervals it prints its progress, and what it is waiting for if that stands still.
func (f *transferFlags) showing(ctx context.Context, match []string, job func(backup.Options) error) error {
	var latest atomic.Pointer[backup.Progress]
	var trouble atomic.Pointer[error]
	ended := make(chan error)
	go func() {
		ended <- job(backup.Options{
			Parallel: given(f.Parallel, ownParallel), Rate: given(f.RateMB, ownRateMB) * 1e6, Patience: f.Patience, Match: match,
			Progress: func(p backup.Progress) { latest.Store(&p); trouble.Store(nil) },
			Retrying: func(err error) { trouble.Store(&err) },
			Tell:     func(sentence string) { fmt.Fprintln(os.Stderr, sentence) },
			Refused:  func(err error) { fmt.Fprintln(os.Stderr, "Refused:", err) },
		})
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
			elapsed := time.Since(started).Round(time.Second)
			if p := latest.Load(); p != nil {
				fmt.Printf("%6v  %s\n", elapsed, describeProgress(p))
			}
			if err := trouble.Swap(nil); err != nil {
				fmt.Fprintf(os.Stderr, "%6v  trying again: %v\n", elapsed, *err)
			}
		}
	}
}

func describeProgress(p *backup.Progress) string {
	if p.Size > 0 {
		return fmt.Sprintf("%s %d%%: %s", p.Pass, 100*p.Offset/p.Size, describeKeys(p.Contents))
	}
	return fmt.Sprintf("%s %d of %d shards: %s", p.Pass, p.Shards, p.AllShards, describeContents(p.Contents))
}

func describeKeys(c backup.Contents) string {
	return fmt.Sprintf("%s keys (%s)", humanize.Comma(c.Keys), humanize.Bytes(uint64(c.Bytes)))
}

func describeContents(c backup.Contents) string {
	return fmt.Sprintf("%s keys, %s scripts, %s", humanize.Comma(c.Keys), humanize.Comma(c.Scripts), humanize.Bytes(uint64(c.Bytes)))
}

func describeBackup(m *backup.Manifest) string {
	total, size := m.Total()
	return fmt.Sprintf("%d shards, %s (%s stored), with every write acknowledged before %s",
		len(m.Shards)-len(m.Missing()), describeContents(total), humanize.Bytes(uint64(size)), m.Started.Format(time.RFC3339))
}

func dialCluster(ctx context.Context, seeds []string, secretFile string) (*dispatch.Dispatcher, error) {
	return dispatch.Dial(ctx, dispatch.Options{Seeds: seeds, SecretFile: secretFile, SeedTimeout: seedTimeout})
}
