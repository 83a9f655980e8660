package conn

import (
	"math/rand/v2"
	"slices"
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
	return c.answerBy(o, args, func(call Caller, _ time.Duration) ([]byte, error) {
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
		s := c.shared
		return c.visit(op{hash: anyTag, write: true}, args, func(k command.Keyspace) ([]byte, error) {
			return survey(s, func() ([]byte, error) {
				if err := do(k); err != nil {
					return nil, resp.Error(unknown + "some keys may be left: " + reason(err))
				}
				return okReply, nil
			})
		})
	}
}
