package gateway

import (
	"fmt"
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

// call sends a body to a shard and waits. To keep order, settle the pipeline first.
func (s *server) call(shard cluster.ShardID, write bool, body []byte) ([]byte, error) {
	done := make(chan router.Result, 1)
	s.backend.Submit(router.Call{Shard: shard, Write: write, Body: body, Done: func(r router.Result) { done <- r }})
	result := <-done
	return result.Body, result.Err
}

// keyspace asks shards with call.
func (s *server) keyspace() command.Keyspace {
	return command.Keyspace{Spec: s.spec, Ask: func(shard cluster.ShardID, write bool, args command.Args) (resp.Value, error) {
		reply, err := s.call(shard, write, command.Body(args))
		if err != nil {
			return resp.Value{}, err
		}
		return command.Reply(reply)
	}}
}

// keyspace waits for the connection's earlier commands, and returns its database.
func (c *session) keyspace() command.Keyspace {
	c.pipe.settle()
	k := c.server.keyspace()
	k.DB = c.tx.db
	return k
}

func (c *session) scan(args command.Args) ([]byte, error) {
	cursor, keys, err := c.keyspace().Scan(args[1:])
	if err != nil {
		return nil, readFailure(err)
	}
	return command.AppendPage(nil, cursor, keys), nil
}

func (c *session) keys(args command.Args) ([]byte, error) {
	keys, err := c.keyspace().Keys(args[1])
	if err != nil {
		return nil, readFailure(err)
	}
	return resp.AppendCommand(nil, keys...), nil
}

func (c *session) randomKey(command.Args) ([]byte, error) {
	key, err := c.keyspace().RandomKey(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	switch {
	case err != nil:
		return nil, readFailure(err)
	case key == nil:
		return c.proto.AppendNil(nil), nil
	}
	return resp.AppendBulk(nil, key), nil
}

func (c *session) dbsize(command.Args) ([]byte, error) {
	census, err := c.keyspace().Census(false)
	if err != nil {
		return nil, readFailure(err)
	}
	return resp.AppendInt(nil, census[c.tx.db].Keys), nil
}

// keyspaceSection is that part of INFO.
func (c *session) keyspaceSection() ([]any, error) {
	census, err := c.keyspace().Census(true)
	if err != nil {
		return nil, readFailure(err)
	}
	section := []any{"Keyspace"}
	for db, n := range census {
		if n.Keys > 0 {
			section = append(section, fmt.Sprint("db", db), fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", n.Keys, n.Expiring))
		}
	}
	return section, nil
}

// flush returns FLUSHDB or FLUSHALL.
func flush(do func(command.Keyspace) error) handler {
	return func(c *session, args command.Args) ([]byte, error) {
		if len(args) > 2 || (len(args) == 2 && !command.Is(args[1], "sync") && !command.Is(args[1], "async")) {
			return nil, command.ErrSyntax
		}
		if err := do(c.keyspace()); err != nil {
			return nil, resp.Error(unknown + "some keys may be left: " + reason(err))
		}
		return okReply, nil
	}
}
