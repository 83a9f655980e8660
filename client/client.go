// Package client talks to a spotkv cluster directly, without a gateway.
//
// A Client holds and retries each call while shards move, and applies each write
// at most once. A call that still fails matches [ErrNotApplied] or [ErrUnknown],
// or is a [*CommandError]. Keys and values are strings of any bytes.
package client

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/driver/dispatch"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

var (
	// ErrNotApplied means that the call has had no effect and never will. Retrying is safe.
	ErrNotApplied = router.ErrNotApplied
	// ErrUnknown means that a write may have taken effect, or still may. It never does so after
	// this Client's later write or read of the key, so a read tells which. A write whose context ends gets it too.
	ErrUnknown = router.ErrUnknown
	// ErrNotFound means that the key or field is certainly absent.
	ErrNotFound = errors.New("not found")
	// ErrConflict means that a watched key changed, so the transaction did not run.
	ErrConflict = errors.New("a watched key changed")
)

// CommandError is a command's refusal. The command changed nothing, unless it
// is a script that chose to return the error.
type CommandError struct {
	// Code is Redis's: ERR, WRONGTYPE, CROSSSLOT and so on.
	Code    string
	Message string
}

func (e *CommandError) Error() string { return e.Code + " " + e.Message }

// typed turns an error reply into a *CommandError.
func typed(err error) error {
	if text, ok := errors.AsType[resp.Error](err); ok {
		code, message, _ := strings.Cut(string(text), " ")
		return &CommandError{code, message}
	}
	return err
}

// Options say which cluster to use, and how.
type Options struct {
	// Seeds are addresses of nodes, as host:port. One that answers is enough, and all that do must be in one cluster.
	Seeds []string
	// SecretFile holds the gateways' secret, or the cluster's. It is needed off loopback.
	SecretFile string
	// Hold is how long a call is retried. Zero means 4 seconds, and over a day means a day.
	Hold time.Duration
	// Zone is the availability zone in which to read. If it is empty, the nearest is found by round trips.
	Zone string
	// Log may be nil.
	Log *slog.Logger
}

type backend interface {
	txn.Backend
	Started() time.Time
	Close() error
}

// Client is a session with a cluster. Share one between all goroutines: calls
// made at the same time travel together.
type Client struct {
	backend backend
	txns    *txn.Coordinator
	writes  *writes
	db      command.DB
	// once is the ONCE that its writes carry, without a command, or nil.
	once []string
}

func newClient(b backend, hold time.Duration) *Client {
	now := func() cluster.Now {
		return cluster.Now{Mono: time.Since(b.Started()), Wall: cluster.Millis(time.Now().UnixMilli())}
	}
	return &Client{backend: b, writes: newWrites(), txns: txn.New(b, txn.Options{Session: rand.Uint64(), Now: now, After: after, Hold: hold})}
}

// Database returns a client for one of the databases 0 to 15; Dial's is for 0.
// The two share their session, so closing either closes both.
func (c *Client) Database(number int) (*Client, error) {
	db, err := command.ParseDB([]byte(strconv.Itoa(number)))
	if err != nil {
		return nil, typed(err)
	}
	other := *c
	other.db = db
	return &other, nil
}

// Dial waits until a seed has described the cluster, or ctx ends. It then gives the other seeds
// up to 3 seconds, or half of what ctx has left, to show that they are in the same one.
func Dial(ctx context.Context, o Options) (*Client, error) {
	dispatcher, err := dispatch.Dial(ctx, dispatch.Options{Seeds: o.Seeds, SecretFile: o.SecretFile, Hold: o.Hold, Zone: o.Zone, Log: o.Log})
	if err != nil {
		return nil, err
	}
	return newClient(dispatcher, o.Hold), nil
}

// Close fails the calls in flight, and closes the connections.
func (c *Client) Close() error { return c.backend.Close() }

// Do runs any command on keys, atomically. The reply is nil, an int64,
// a string or a []any, as in RESP2.
func (c *Client) Do(ctx context.Context, words ...string) (any, error) {
	v, err := c.do(ctx, words...)
	if err != nil {
		return nil, err
	}
	return plain(v), nil
}

func (c *Client) do(ctx context.Context, words ...string) (resp.Value, error) {
	var b batch
	args, err := c.admit(&b, c.withToken(words))
	if err != nil {
		return resp.Value{}, err
	}
	return c.run(ctx, &b, args, txn.Request{Commands: []command.Args{args}})
}

// batch checks commands that are to run as one.
type batch struct {
	place           command.Place
	write, manyTags bool
}

func (c *Client) admit(b *batch, words []string) (command.Args, error) {
	args := command.Words(words...)
	spec, err := command.Find(args)
	if err == nil && spec.Has(command.Wraps) {
		err = admitOnce(args)
	}
	var block *command.Block
	if err == nil {
		block, err = spec.Block(args)
	}
	switch {
	case err != nil:
	case !spec.OnShard() || block != nil || strings.HasPrefix(spec.Name, "evalsha"):
		err = command.Errorf("'%s' works only through a gateway", spec.Name)
	case spec.Name == "select" && !command.Is(args[1], strconv.Itoa(int(c.db))):
		err = command.Errorf("SELECT would not last beyond this call: use Client.Database")
	default:
		b.write, b.manyTags = b.write || spec.Has(command.Write), b.manyTags || !b.place.Add(spec, args)
	}
	return args, typed(err)
}

// run carries out a request, which is given also as one command for the shard of its tag.
func (c *Client) run(ctx context.Context, b *batch, args command.Args, r txn.Request) (resp.Value, error) {
	if b.manyTags {
		return c.runAcrossTags(ctx, r, b.write)
	}
	tag := b.place.Hash()
	reply, err := c.call(ctx, router.Call{Tag: tag, Write: b.write, Patience: router.Impatient, Newcomer: true, Body: command.Body(c.db.In(args))})
	if err != nil {
		return resp.Value{}, typed(err)
	} else if r.Strayed = command.Strayed(reply); r.Strayed {
		return c.runAcrossTags(ctx, r, b.write)
	}
	v, err := command.Reply(reply)
	return v, typed(err)
}

func (c *Client) runAcrossTags(ctx context.Context, r txn.Request, write bool) (resp.Value, error) {
	r.Proto, r.DB = resp.RESP2, c.db
	stream := c.txns.NewStream()
	reply, err := c.writes.await(&request{ctx: ctx, tag: anyTag, write: write, giveUp: stream.GiveUp}, func(done func([]byte, error)) {
		stream.Run([]txn.Request{r}, func(results []txn.Result) { done(results[0].Reply, results[0].Err) })
	})
	if err != nil {
		return resp.Value{}, err
	}
	v, err := command.Reply(reply)
	return v, typed(err)
}

func (c *Client) ask(ctx context.Context, call router.Call, args command.Args) (resp.Value, error) {
	call.Body = command.Body(args)
	reply, err := c.call(ctx, call)
	if err != nil {
		return resp.Value{}, err
	}
	return command.Reply(reply)
}

func (c *Client) call(ctx context.Context, call router.Call) ([]byte, error) {
	call.Ticket = new(router.Ticket)
	return c.writes.await(&request{ctx: ctx, tag: call.Tag, write: call.Write, giveUp: func() { c.backend.GiveUp(call.Ticket) }}, func(done func([]byte, error)) {
		call.Done = func(r router.Result) { done(r.Body, r.Err) }
		c.backend.Submit(call)
	})
}

func (c *Client) keyspace(ctx context.Context) command.Keyspace {
	return command.Keyspace{Map: c.backend.Map, DB: c.db, Ask: func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		// It may read any key, and so waits for every write to the shard that was given up.
		return c.ask(ctx, router.Call{To: shard, Write: write, Fencing: router.AllTags}, args)
	}}
}

func plain(v resp.Value) any {
	switch v.Kind {
	case resp.Nil:
		return nil
	case resp.Integer:
		return v.Int
	case resp.Failure:
		return typed(v.Err())
	case resp.Array:
		items := make([]any, len(v.Items))
		for i, item := range v.Items {
			items[i] = plain(item)
		}
		return items
	}
	return string(v.Text)
}

func after(d time.Duration, do func()) { time.AfterFunc(d, do) }
