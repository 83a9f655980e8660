package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/driver/server"
	"github.com/spotkv/spotkv/internal/driver/snapshot"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const (
	// tasksPerNode lets a node read one shard while it sends another.
	tasksPerNode = 2
	// queuedPerNode is how many shards are handed out ahead, so that no node stands idle.
	queuedPerNode = 2 * tasksPerNode
	// nodePatience is the longest that a node keeps trying, before the command asks another.
	nodePatience = 5 * time.Second
)

// Fleet lets a cluster's own nodes move the data to and from S3. The command then only makes the decisions.
type Fleet struct {
	// Seeds and SecretFile lead to the nodes.
	Seeds      []string
	SecretFile string
	// Parallel and Rate replace those of the Options. Zero leaves them to the nodes.
	Parallel int
	Rate     float64
	// Unable is told why the data must pass through this process after all.
	Unable func(error)
}

// crew is the nodes that work for one command.
type crew struct {
	*machines
	bucket  *bucket
	options *Options
	pace    pacer
}

// withFleet returns options that have a crew, if the nodes can do the work. One of them first tries a file.
func (o Options) withFleet(ctx context.Context, nodes *machines, place Storage, trial reachOrder) *Options {
	b, inS3 := place.(*bucket)
	if o.Fleet == nil || !inS3 {
		return &o
	}
	c := &crew{machines: nodes, bucket: b, options: &o}
	size, err := c.try(ctx, trial)
	if err != nil {
		o.Fleet.Unable(err)
		return &o
	}
	o.crew, o.Rate, o.Parallel = c, o.Fleet.Rate, cmp.Or(o.Fleet.Parallel, queuedPerNode*size)
	if c.pace = o.pacer(); o.Rate > 0 { // a server hangs up on a transfer that waits long for its turn
		o.Parallel = min(o.Parallel, 1+int(o.Rate/paceBytes))
	}
	return &o
}

// try succeeds if any voter of one shard can use the place. It returns about how many nodes there are.
func (c *crew) try(ctx context.Context, trial reachOrder) (nodes int, err error) {
	if c.bucket.isDirectory() {
		return 0, errors.New("a directory bucket would give each node the keys to all of it")
	}
	voters, nodes, err := c.sample(ctx)
	ctx, cancel := context.WithTimeout(ctx, nodePatience+longestSilence)
	defer cancel()
	ends := make(chan error, len(voters))
	for _, m := range voters {
		go func() {
			_, err := c.run(ctx, m, &task{Reach: &trial}, listener{})
			if err == nil && trial.Write {
				if err = c.options.get(ctx, c.bucket, trial.Name, func(io.Reader) error { return nil }); err != nil {
					err = c.notArrived(trial.Name, err)
				}
			}
			if err != nil {
				err = fmt.Errorf("%s cannot use %s: %w", admin.Label(m), c.bucket, err)
			}
			ends <- err
		}()
	}
	err = cmp.Or(err, errNoReplica)
	for i := 0; i < len(voters) && err != nil; i++ {
		err = <-ends
	}
	return nodes, err
}

// listener hears what a node says during a task.
type listener struct {
	judge   judge
	refused func(error)
}

// run has a node do a task, in its turn.
func (c *crew) run(ctx context.Context, m *cluster.Machine, t *task, heed listener) (*outcome, error) {
	leave, err := c.queueAt(ctx, m)
	if err != nil {
		return nil, err
	}
	defer leave()
	dialing, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	conn, err := server.DialTask(dialing, c.network, m.Addr)
	if err != nil {
		return nil, err
	}
	l := newLine(ctx, conn)
	defer l.close()
	return c.direct(ctx, l, t, heed)
}

// direct gives a node a task, answers its questions, and checks its outcome.
func (c *crew) direct(ctx context.Context, l *line, t *task, heed listener) (*outcome, error) {
	t.Version, t.Cluster, t.Place = taskVersion, c.cluster.Spec().ID, c.bucket.address()
	t.Patience, t.Incremental = min(c.options.Patience/4, nodePatience), c.options.Incremental
	// A trial comes before the crew has its rate, and a part to be written has waited for all its bytes.
	t.Rationed = t.Reach == nil && c.options.Rate > 0 && (t.Load == nil || t.Load.Compare)
	rationed := 0
	for answer := (message{Task: t}); ; {
		said, err := l.ask(answer)
		switch answer = (message{}); {
		case err != nil:
			return nil, err
		case said.Outcome != nil && t.Copy != nil:
			file := &said.Outcome.File
			return said.Outcome, cmp.Or(c.checkArrived(ctx, fileName(file.Run, t.Copy.Shard), file.Size), c.pace.wait(ctx, int(file.Size)-rationed))
		case said.Outcome != nil:
			return said.Outcome, nil
		case said.Ration > 0:
			rationed, err = rationed+said.Ration, c.pace.wait(ctx, said.Ration)
		case said.Sign != nil:
			answer.Sign, err = said.Sign, c.bucket.sign(ctx, t, said.Sign)
		case said.Refused != nil && heed.refused != nil:
			heed.refused(said.Refused)
		case said.State != nil && heed.judge != nil:
			var state replica.State
			if state, err = replica.DecodeState(said.State); err == nil {
				answer.Committed, err = heed.judge(state)
			}
		default:
			err = errors.New("the command does not know this question")
		}
		answer.Failure = failureOf(err)
	}
}

// checkArrived looks for a file that a node has written. The endpoint's name may lead that node to another server.
func (c *crew) checkArrived(ctx context.Context, name string, want int64) error {
	return c.options.retry(ctx, isPassing, func() error {
		switch size, err := c.bucket.sizeOf(ctx, name); {
		case err != nil:
			return c.notArrived(name, err)
		case size != want:
			return fmt.Errorf("the node wrote %d bytes to %s, and %s has %d", want, name, c.bucket, size)
		}
		return nil
	})
}

func (c *crew) notArrived(name string, err error) error {
	return fmt.Errorf("the node wrote %s, but this command does not find it in %s (do both reach the same server?): %w", name, c.bucket, err)
}

// copyOn has a node write its own replica to the backup.
func (c *crew) copyOn(ctx context.Context, m *cluster.Machine, at moment, f filing, j judge) (ShardFile, error) {
	done, err := c.run(ctx, m, &task{Copy: &copyOrder{at, f, f.run()}}, listener{judge: j})
	if err != nil {
		return ShardFile{}, err
	}
	return done.File, nil
}

// runNear has some voter of a shard do a task, and with patience asks others. It calls next for each try.
func (c *crew) runNear(ctx context.Context, shard cluster.ShardID, next func() *task, heed listener) (done *outcome, err error) {
	mayPass := func(err error) bool {
		return !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrCannotResume) && !errors.Is(err, errLapsed)
	}
	err = c.options.retry(ctx, mayPass, func() error {
		cell := c.cellOf(shard)
		holding, err := c.locate(ctx, cell, shard)
		if len(holding.Voters) == 0 {
			cell.doubt()
			return cmp.Or(err, errNoReplica)
		}
		t := next()
		m := c.rank(holding, t.pacesWrites())[0]
		if done, err = c.run(ctx, m, t, heed); err == nil || !mayPass(err) {
			return err
		}
		if !errors.Is(err, snapshot.ErrBusy) {
			c.shun(m)
			cell.doubt()
		}
		return fmt.Errorf("on %s: %w", admin.Label(m), err)
	})
	return done, err
}
