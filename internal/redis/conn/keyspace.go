package conn

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const errUnselected resp.Error = "ERR the last SELECT failed, so commands on keys are refused until one succeeds"

// selection is the database that a connection's commands go to.
type selection struct {
	db command.DB
	// unselected means that the client asked for a database and did not get it.
	unselected bool
}

func (c *session) selectDB(args command.Args) ([]byte, error) {
	db, err := command.ParseDB(args[1])
	if err == nil {
		c.setDB(db)
	}
	return okReply, err
}

func (c *session) setDB(db command.DB) {
	c.tx.selection = selection{db: db}
	c.relabel(func(l *labels) { l.db = db })
}

// keyspaceOver returns a keyspace that makes its calls through a function.
func (s *Shared) keyspaceOver(db command.DB, call Caller) command.Keyspace {
	return command.Keyspace{Map: s.Backend.Map, DB: db, Ask: func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		result := call(router.Call{To: shard, Write: write, Body: command.Body(args)})
		if result.Err != nil {
			return resp.Value{}, result.Err
		}
		return command.Reply(result.Body)
	}}
}

// visit is answerBy for a job on the connection's database.
func (c *session) visit(o op, args command.Args, run func(command.Keyspace) ([]byte, error)) ([]byte, error) {
	s, db := c.shared, c.tx.db
	stale := c.staleReads || command.Is(args[0], "info") // whose counts are for monitors
	return c.answerBy(o, args, func(call Caller, _ time.Duration) ([]byte, error) {
		if stale {
			call = s.allowingStale(call)
		}
		return run(s.keyspaceOver(db, func(q router.Call) router.Result {
			if o.hash == anyTag && !q.Write {
				q.Fencing = router.AllTags
			}
			return call(q)
		}))
	})
}

// reading is the op of a job that only reads. One that is readingAll may read any key, and so waits for every write that was given up.
var reading, readingAll = op{hash: noKeys, mayWait: true}, op{hash: anyTag, mayWait: true}

func (c *session) scan(args command.Args) ([]byte, error) {
	user := c.login.user
	return c.visit(readingAll, args, c.shared.gather(func(k command.Keyspace) ([]byte, error) {
		cursor, keys, err := k.Scan(args[1:])
		return command.AppendPage(nil, cursor, slices.DeleteFunc(keys, user.Hides)), err
	}))
}

func (c *session) keys(args command.Args) ([]byte, error) {
	user := c.login.user
	return c.visit(readingAll, args, c.shared.gather(func(k command.Keyspace) ([]byte, error) {
		keys, err := k.Keys(args[1])
		return resp.AppendCommand(nil, slices.DeleteFunc(keys, user.Hides)...), err
	}))
}

func (c *session) randomKey(args command.Args) ([]byte, error) {
	s, user, none := c.shared, c.login.user, c.proto.AppendNil(nil)
	return c.visit(readingAll, args, func(k command.Keyspace) ([]byte, error) {
		key, err := survey(s, func() ([]byte, error) {
			return k.RandomKeyFor(user.Rights, rand.New(rand.NewPCG(s.Session, s.draws.Add(1))))
		})
		if key == nil {
			return none, err
		}
		return resp.AppendBulk(nil, key), err
	})
}

// flush returns FLUSHDB or FLUSHALL.
func flush(do func(command.Keyspace) error) handler {
	return func(c *session, args command.Args) ([]byte, error) {
		if len(args) > 2 || (len(args) == 2 && !command.Is(args[1], "sync") && !command.Is(args[1], "async")) {
			return nil, command.ErrSyntax
		}
		return c.changeEveryShard(op{hash: anyTag, write: true}, args, "some keys may be left", do)
	}
}

// changeEveryShard is visit for a change that is made shard by shard, and that replies OK. Once a part of it may have
// applied, a failure is UNKNOWN, with a remark. So a patient one begins only when every shard answers.
func (c *session) changeEveryShard(o op, args command.Args, remark string, change func(command.Keyspace) error) ([]byte, error) {
	s, patient := c.shared, c.patient
	o.mayWait = patient
	run := func(k command.Keyspace) ([]byte, error) {
		if patient {
			_, err := k.QuickCensus(false)
			if err != nil {
				return nil, err
			}
		}
		var begun atomic.Bool
		ask := k.Ask
		k.Ask = func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
			v, err := ask(shard, write, args)
			if write && !errors.Is(err, router.ErrNotApplied) {
				begun.Store(true)
			}
			return v, err
		}
		err := change(k)
		if err != nil && (begun.Load() || !mayPass(err)) {
			err = resp.Error(unknown + remark + ": " + reason(err))
		}
		return okReply, err
	}
	return c.visit(o, args, func(k command.Keyspace) ([]byte, error) {
		return survey(s, func() ([]byte, error) { return run(k) })
	})
}
