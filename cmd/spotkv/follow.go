package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/follow"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

const (
	sourcePasswordVariable = "SPOTKV_SOURCE_PASSWORD"
	// followParallel is high, since a round has only a few changes for each shard.
	followParallel = 256
)

// followFlags are those of an import from a live server.
type followFlags struct {
	Follow             []string `sep:"none" placeholder:"redis://HOST:PORT|PLACE" help:"Copy a live Redis or Valkey into an empty cluster, and keep up with it until it is cut over. Any one server will do. rediss:// is TLS, and USER@ names a user. Or do so with another cluster, from the directory or s3://BUCKET/PREFIX of its 'backup --follow'."`
	Events             bool     `help:"Follow by keyspace events and DUMP, for a source that refuses PSYNC. This misses writes that have no event, and starts over after any break."`
	CountedAsReplica   bool     `help:"Follow a source that has min-replicas-to-write, which counts the follower. Raise that by one while it follows."`
	Compare            bool     `xor:"step" help:"Beside a running follower: compare every key of both sides."`
	CutOver            bool     `xor:"step" help:"Beside a running follower: compare every key, stop the source's writes for a moment, and open the cluster. With a PLACE: apply its feed to the end, and open the cluster."`
	WritesStopped      bool     `help:"With --cut-over: you have stopped the source's writes yourself, so only compare every key and open the cluster."`
	Retired            []string `placeholder:"HOST:PORT" help:"With --cut-over: your word that these servers of the source will take no more writes, though they do not answer, or would forget the fence at a restart."`
	Abandon            bool     `xor:"step" help:"End a follow, and open the cluster with whatever keys it has. The source is left alone. On the source of a cut-over: call that off."`
	SourcePasswordFile string   `placeholder:"FILE" help:"The source's password, unless it is in SPOTKV_SOURCE_PASSWORD."`
	SourceCA           string   `name:"source-ca" placeholder:"FILE" help:"The PEM certificates to trust for the source, in place of the system's."`
	SourceCert         string   `and:"source-pair" placeholder:"FILE" help:"A PEM certificate to show to the source."`
	SourceKey          string   `and:"source-pair" placeholder:"FILE" help:"That certificate's key."`
}

func (f *followFlags) source() (follow.Source, error) {
	s, err := serverFlags{"source", sourcePasswordVariable, f.SourcePasswordFile, f.SourceCA, f.SourceCert, f.SourceKey}.server(f.Follow)
	s.Retired = f.Retired
	return s, err
}

// serverFlags say how to log in to a Redis server. Their names start with the server's role.
type serverFlags struct {
	role, passwordVariable      string
	passwordFile, ca, cert, key string
}

func (f serverFlags) server(urls []string) (s follow.Source, err error) {
	if s, err = follow.ParseSource(urls); err != nil {
		return s, err
	} else if s.TLS == nil && f.ca+f.cert != "" {
		return s, fmt.Errorf("--%[1]s-ca and --%[1]s-cert need a rediss:// %[1]s", f.role)
	}
	if f.ca != "" {
		if s.TLS.RootCAs, err = readAuthorities("--"+f.role+"-ca", f.ca); err != nil {
			return s, err
		}
	}
	if f.cert != "" {
		pair, err := tls.LoadX509KeyPair(f.cert, f.key)
		if err != nil {
			return s, fmt.Errorf("read --%[1]s-cert and --%[1]s-key: %[2]w", f.role, err)
		}
		s.TLS.Certificates = []tls.Certificate{pair}
	}
	s.Password, err = credentials.First(f.passwordFile, f.passwordVariable)
	return s, err
}

func (c *importCommand) checkLive() error {
	switch {
	case len(c.From)+len(c.More)+len(c.Match) > 0 || c.SkipUnsupported || c.Partial || c.Keys != nil || c.CountExpired || c.VerifyOnly || c.Existing != backup.Refuse || c.RateMB != nil:
		return errors.New("a follow copies all of a server into an empty cluster, and takes no file, --match, --skip-unsupported, --partial, --keys, --count-expired, --verify-only, --existing or --rate-mb")
	case len(c.Follow) == 0 && !c.Abandon:
		return errors.New("--follow must name the source")
	case (c.WritesStopped || len(c.Retired) > 0) && !c.CutOver:
		return errors.New("--writes-stopped and --retired go with --cut-over")
	}
	return nil
}

func (c *importCommand) runLive(ctx context.Context) error {
	if err := c.checkLive(); err != nil {
		return err
	}
	var from follow.Source
	var err error
	if !c.followsPlace() {
		from, err = c.source()
	}
	if err != nil {
		return err
	}
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := session.CheckOperator(); err != nil {
		return err
	}
	if session.Format() < cluster.Format8 && !c.Abandon && !c.Compare {
		return errors.New("the cluster still has nodes of release 0.9: finish its upgrade first, or use the program of 0.9")
	}
	to := c.target(session)
	switch {
	case c.Abandon:
		err = follow.Abandon(ctx, to)
		if errors.Is(err, follow.ErrRetired) {
			return c.callOff(ctx, session, to)
		}
		if err == nil {
			fmt.Println("The follow is abandoned, and the cluster takes writes. It keeps its keys, which may lack any of the source's writes.")
		}
	case c.followsPlace():
		err = c.runRegion(ctx, to)
	case c.Compare:
		var v follow.Verdict
		if v, err = follow.Compare(ctx, from, to); err == nil {
			printVerdict(v)
		}
	case c.CutOver:
		err = cutOver(ctx, from, to, c.WritesStopped)
	default:
		err = keepUp(ctx, &follow.Follower{From: from, To: to, Events: c.Events, Afresh: c.Afresh, Counted: c.CountedAsReplica})
	}
	return err
}

func (f *transferFlags) target(session follow.Cluster) *follow.Target {
	tell := func(news string) { fmt.Fprintln(os.Stderr, news) }
	return &follow.Target{Cluster: session, Parallel: given(f.Parallel, followParallel), Patience: f.Patience, Tell: tell}
}

func printVerdict(v follow.Verdict) {
	fmt.Printf("Compared %s keys of %s, and none differs.\n", humanize.Comma(int64(v.Keys)), strings.Join(v.Masters, ", "))
	if v.Busy > 0 {
		fmt.Printf("%d were written during every look. A cut-over compares those once writes have stopped.\n", v.Busy)
	}
	if v.Mended > 0 {
		fmt.Printf("%d streams, sorted sets or very large keys were first copied anew.\n", v.Mended)
	}
	if v.Rough > 0 {
		fmt.Printf("%d are too large for DUMP, and were compared only by type, length and expiry.\n", v.Rough)
	}
}

func cutOver(ctx context.Context, from follow.Source, to *follow.Target, writesStopped bool) error {
	o, err := follow.CutOver(ctx, from, to, writesStopped)
	switch {
	case errors.Is(err, follow.ErrNoFence):
		return fmt.Errorf("%w\nRun --compare, stop the writers or take away their rights, and then pass --cut-over --writes-stopped. CLIENT PAUSE will not do", err)
	case errors.Is(err, follow.ErrNotFollowing):
		return fmt.Errorf("%w\nIf gateways still answer READONLY, as they may after a recovery, pass --abandon", err)
	case err != nil:
		return err
	}
	if o.Resumed {
		fmt.Printf("An earlier run had compared the keys of %s, which has nothing new.\n", strings.Join(o.Masters, ", "))
	} else {
		printVerdict(o.Verdict)
	}
	if o.Stopped > 0 {
		fmt.Printf("Writes were stopped for %.2f s. These servers now refuse them: %s.\n", o.Stopped.Seconds(), strings.Join(o.Fenced, ", "))
	}
	if len(o.Fleeting) > 0 {
		fmt.Printf("These could not save that by CONFIG REWRITE, and would take writes after a restart, so stop them for good: %s.\n", strings.Join(o.Fleeting, ", "))
	}
	if len(o.Overridable) > 0 {
		fmt.Printf("These would take writes after a restart with min-replicas-to-write among their flags: %s.\n", strings.Join(o.Overridable, ", "))
	}
	fmt.Println("The cluster takes writes. Point the application at the gateways.\nThen switch the source off: a restart with a new settings file would let it take writes.")
	return nil
}

// keepUp runs a follower, and prints its status at intervals.
func keepUp(ctx context.Context, f *follow.Follower) error {
	ended := make(chan error)
	go func() { ended <- f.Run(ctx) }()
	for started, ticks := time.Now(), time.Tick(progressInterval); ; {
		select {
		case err := <-ended:
			if err == nil {
				fmt.Println("The follow has been cut over or abandoned.")
				return nil
			} else if ctx.Err() != nil {
				err = errors.New("interrupted")
			}
			return fmt.Errorf("%w%s", err, adviceAfter(err, f.Status()))
		case <-ticks:
			if s, elapsed := f.Status(), time.Since(started).Round(time.Second); s.Copying > 0 {
				fmt.Printf("%6v  copying %d of %d masters: %s keys so far\n", elapsed, s.Copying, s.Parts, humanize.Comma(s.Loaded))
			} else if s.Parts > 0 {
				fmt.Printf("%6v  following: lag %.1f s\n", elapsed, s.Lag.Seconds())
			}
		}
	}
}

func adviceAfter(err error, s follow.Status) string {
	const shut = "\nThe cluster stays shut until --cut-over or --abandon. "
	switch {
	case errors.Is(err, ingest.ErrFollowEnded):
		return "\nThat --cut-over or --abandon was cut short: run it again"
	case errors.Is(err, follow.ErrCounted):
		return "\nPass --counted-as-replica, and raise min-replicas-to-write by one for as long as it follows. Or pass --events, which promises less"
	case s.Parts == 0 || errors.Is(err, ingest.ErrSuperseded):
		return ""
	case errors.Is(err, follow.ErrNoPSYNC):
		return shut + "Allow PSYNC and REPLCONF, or pass --events, which promises less"
	case errors.Is(err, follow.ErrSlotMoved):
		return shut + "Once the slots are at rest, run this again with --afresh"
	case errors.Is(err, follow.ErrUnsupported):
		return shut + "Once the source does without that, run this again with --afresh"
	}
	return shut + "Run this again to go on, or with --afresh to start over"
}
