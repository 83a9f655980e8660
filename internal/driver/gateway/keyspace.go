package gateway

import (
	"math/rand/v2"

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
	c.mu.Lock()
	defer c.mu.Unlock()
	c.labels.db = db
}

// keyspaceOver returns a keyspace that makes its calls through a function.
func (s *server) keyspaceOver(call func(router.Call) router.Result) command.Keyspace {
	return command.Keyspace{Map: s.owners, Ask: func(shard cluster.ShardID, write bool, args command.Args) (resp.Value, error) {
		result := call(router.Call{Shard: shard, Write: write, Body: command.Body(args)})
		if result.Err != nil {
			return resp.Value{}, result.Err
		}
		return command.Reply(result.Body)
	}}
}

// scriptStore is for stored scripts. Storing one changes no key, so it
// has a tag of its own, and holds up no key if its outcome is unknown.
func (c *session) scriptStore() command.Keyspace {
	const scriptsTag = 1
	c.pipe.flush()
	return c.server.keyspaceOver(func(call router.Call) router.Result {
		if call.Within = c.server.WriteHold; call.Write { // a lookup may be for a write
			call.Tag = scriptsTag
		}
		return c.pipe.call(call)
	})
}

// keyspace waits for the connection's earlier commands, and returns its database.
func (c *session) keyspace() command.Keyspace {
	c.pipe.settle()
	k := c.server.keyspaceOver(c.pipe.call)
	k.DB = c.tx.db
	return k
}

func (c *session) scan(args command.Args) ([]byte, error) {
	return c.gather(func(k command.Keyspace) ([]byte, error) {
		cursor, keys, err := k.Scan(args[1:])
		return command.AppendPage(nil, cursor, keys), err
	})
}

func (c *session) keys(args command.Args) ([]byte, error) {
	return c.gather(func(k command.Keyspace) ([]byte, error) {
		keys, err := k.Keys(args[1])
		return resp.AppendCommand(nil, keys...), err
	})
}

func (c *session) randomKey(command.Args) (reply []byte, err error) {
	err = c.survey(func(k command.Keyspace) error {
		key, err := k.RandomKey(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
		if reply = c.proto.AppendNil(nil); key != nil {
			reply = resp.AppendBulk(nil, key)
		}
		return err
	})
	return reply, err
}

// flush returns FLUSHDB or FLUSHALL.
func flush(do func(command.Keyspace) error) handler {
	return func(c *session, args command.Args) ([]byte, error) {
		if len(args) > 2 || (len(args) == 2 && !command.Is(args[1], "sync") && !command.Is(args[1], "async")) {
			return nil, command.ErrSyntax
		}
		return okReply, c.survey(func(k command.Keyspace) error {
			if err := c.pipe.banOnAny(); err != nil {
				return err
			}
			return c.pipe.onAnyKey(func() error {
				if err := do(k); err != nil {
					return resp.Error(unknown + "some keys may be left: " + reason(err))
				}
				return nil
			})
		})
	}
}
