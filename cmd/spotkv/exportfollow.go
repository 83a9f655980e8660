package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/ship"
	"github.com/spotkv/spotkv/internal/ops/follow"
)

const targetPasswordVariable = "SPOTKV_TARGET_PASSWORD"

// outflowFlags are those of an export to a live server.
type outflowFlags struct {
	Follow             string `placeholder:"redis://HOST:PORT" help:"In place of --to: copy the cluster into an empty Redis or Valkey, and keep that up to date until it is cut over."`
	CutOver            bool   `help:"With --follow: stop the cluster's writes for good, and give the server the last changes and the true lifetimes."`
	From               string `placeholder:"DIR|s3://BUCKET/PREFIX" help:"With --follow: the place of the cluster's feed, if this machine knows it by another name than its shipper does."`
	TargetPasswordFile string `placeholder:"FILE" help:"The server's password, unless it is in SPOTKV_TARGET_PASSWORD."`
	TargetCA           string `name:"target-ca" placeholder:"FILE" help:"The PEM certificates to trust for the server, in place of the system's."`
	TargetCert         string `and:"target-pair" placeholder:"FILE" help:"A PEM certificate to show to the server."`
	TargetKey          string `and:"target-pair" placeholder:"FILE" help:"That certificate's key."`
}

func (c *exportCommand) checkOutflow() error {
	switch {
	case (c.To == "") == (c.Follow == ""):
		return errors.New("pass either --to or --follow")
	case c.Follow == "" && c.outflowFlags != outflowFlags{}:
		return errors.New("--cut-over, --from and the --target flags go with --follow")
	case c.Follow != "" && c.AcceptDataLoss:
		return errors.New("--accept-data-loss does not go with --follow")
	}
	return nil
}

func (c *exportCommand) runOutflow(ctx context.Context) error {
	server, err := serverFlags{"target", targetPasswordVariable, c.TargetPasswordFile, c.TargetCA, c.TargetCert, c.TargetKey}.server([]string{c.Follow})
	if err != nil {
		return err
	}
	hasKeys, err := server.CheckServer(ctx)
	if err != nil {
		return err
	}
	name, own, err := c.findPlace(ctx)
	if err != nil {
		return err
	}
	place, err := backup.OpenStorage(ctx, name, c.writeOptions())
	if err != nil {
		return err
	}
	tell := func(sentence string) { fmt.Fprintln(os.Stderr, sentence) }
	out := &follow.Outflow{From: place, To: server, Options: backup.Options{Patience: c.Patience, Tell: tell}}
	shipper := &backupCommand{To: name, copyFlags: c.copyFlags, transferFlags: c.transferFlags, s3WriteFlags: c.s3WriteFlags}
	if c.CutOver {
		return c.cutOverToServer(ctx, out, shipper, own)
	}
	err = out.Connect(ctx)
	begins := errors.Is(err, follow.ErrNoExport) || (own && errors.Is(err, feed.ErrNone))
	switch {
	case begins && hasKeys:
		return fmt.Errorf("%s holds keys, and an export needs an empty server", server.Addrs[0])
	case err != nil && !begins:
		return err
	case own:
		err = flowWithShipper(ctx, out, shipper)
	default:
		err = flow(ctx, out)
	}
	return explainOutflow(ctx, err, own)
}

// findPlace returns that of the cluster's feed. If there is none, the export has a place of its own, and runs the shipper.
func (c *exportCommand) findPlace(ctx context.Context) (name string, own bool, err error) {
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return "", false, err
	}
	defer session.Close()
	if err := session.CheckOperator(); err != nil {
		return "", false, err
	}
	cache, homeless := os.UserCacheDir()
	ownName := filepath.Join(cache, "spotkv", fmt.Sprintf("export-%016x", uint64(session.Spec().ID)))
	note, err := ship.ReadNote(ctx, session)
	switch {
	case err != nil:
		return "", false, err
	case c.From != "":
		name = c.From
	case note != nil:
		name = note.Place
	case homeless != nil:
		return "", false, fmt.Errorf("find a place for the changes: %w", homeless)
	default:
		name = ownName
	}
	if name == ownName {
		return name, true, nil
	}
	place, err := backup.OpenStorage(ctx, name, c.writeOptions())
	if err != nil {
		return "", false, err
	}
	owner, _, err := feed.Identify(ctx, place)
	if err == nil && owner != session.Spec().ID {
		err = errors.New("that is the feed of another cluster")
	}
	if err != nil {
		return "", false, fmt.Errorf("%s: %w\nName the place of the cluster's feed in --from", place, err)
	}
	return name, false, nil
}

func flow(ctx context.Context, out *follow.Outflow) error {
	return showingStatus(func() string {
		if out.Through() == 0 {
			return "loading a base"
		}
		return fmt.Sprintf("following: lag %.1f s", lagOf(out.Through()).Seconds())
	}, func() error { return out.Run(ctx) })
}

func flowWithShipper(ctx context.Context, out *follow.Outflow, shipper *backupCommand) error {
	if err := os.MkdirAll(shipper.To, 0o700); err != nil {
		return err
	}
	shipper.Follow, shipper.Keep = true, 2
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return shipper.Run(ctx) })
	group.Go(func() error {
		err := out.Connect(ctx)
		for errors.Is(err, feed.ErrNone) && ctx.Err() == nil {
			time.Sleep(ship.Interval / 10)
			err = out.Connect(ctx)
		}
		if err != nil && !errors.Is(err, follow.ErrNoExport) {
			return err
		}
		return flow(ctx, out)
	})
	return group.Wait()
}

func explainOutflow(ctx context.Context, err error, own bool) error {
	advice := "Run this again to go on."
	if own {
		advice += " To give up, run `spotkv backup --unfollow`, or the cluster goes on keeping its changes."
	}
	switch {
	case err == nil || errors.Is(err, follow.ErrReplaced):
		fmt.Println("A cut-over, or another export, has taken over. The server is ready only once --cut-over says so.")
		return nil
	case ctx.Err() != nil:
		err = errors.New("interrupted")
	}
	return fmt.Errorf("%w\n%s", err, advice)
}

func (c *exportCommand) cutOverToServer(ctx context.Context, out *follow.Outflow, shipper *backupCommand, own bool) error {
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	defer session.Close()
	proof, err := prove(ctx, out, shipper.target(session))
	if errors.Is(err, follow.ErrDiffers) {
		return errors.Join(fmt.Errorf("%w\nNo write was stopped. Run `spotkv export --follow` again, which loads all keys anew", err), out.StartOver(ctx))
	}
	if err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	shipper.CutOver = true
	if err := shipper.Run(ctx); err != nil {
		return err
	}
	err = flow(ctx, out)
	if err == nil {
		err = out.Finish(ctx, proof)
	}
	if errors.Is(err, follow.ErrDiffers) {
		err = errors.Join(err, out.StartOver(ctx))
	}
	if err != nil {
		return fmt.Errorf("%w\nNeither side is ready. Run this again with --from %s, or open the cluster with `spotkv import --abandon`", err, out.From)
	}
	if proof.Rough > 0 {
		fmt.Println("Some keys were too large to compare by more than their type, length and expiry.")
	}
	fmt.Println("The server has every write that the cluster has acknowledged. Point the application at it.")
	if own {
		fmt.Printf("You may now delete %s.\n", out.From)
	}
	return nil
}

// prove does all of a cut-over that can be done while the writes go on.
func prove(ctx context.Context, out *follow.Outflow, cluster *follow.Target) (*follow.Proof, error) {
	err := out.Connect(ctx)
	if errors.Is(err, feed.ErrNone) {
		err = fmt.Errorf("%w. If an earlier cut-over has ended the cluster's feed, name its place in --from", follow.ErrNoExport)
	}
	if err == nil {
		err = checkNear(ctx, out)
	}
	if err == nil {
		err = out.CheckUnevicted()
	}
	if err != nil {
		return nil, err
	}
	return out.Prove(ctx, cluster)
}

// checkNear keeps the writes from stopping while the server is far behind the feed.
func checkNear(ctx context.Context, out *follow.Outflow) error {
	last, err := feed.Last(ctx, out.From)
	if err == nil && !last.End && out.Lag(last) > mostCutOverLag {
		err = errors.New("the server is far behind: let `spotkv export --follow` catch up first")
	}
	return err
}
