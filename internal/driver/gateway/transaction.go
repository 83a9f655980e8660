package gateway

import (
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var queuedReply = resp.AppendSimple(nil, "QUEUED")

// transaction gathers what EXEC sends to a shard as one command.
type transaction struct {
	selection // outlasts the transaction

	open bool
	// doomed means that a command or a WATCH failed, so EXEC must not go ahead.
	doomed   bool
	write    bool
	place    command.Place
	tokens   []byte
	commands [][]byte
	// selects is the last SELECT among the commands, if any.
	selects *command.DB

	words, bytes int
}

// grow counts more input against the limits.
func (c *session) grow(words, bytes int) error {
	t := &c.tx
	if t.words+words > command.MaxArgs || t.bytes+bytes > command.MaxRequestBytes {
		return command.ErrRequestSize
	}
	if c.server.pressed() && t.bytes+bytes > lightBytes {
		return errOverloaded
	}
	t.words, t.bytes = t.words+words, t.bytes+bytes
	c.server.held.Add(int64(bytes))
	return nil
}

// endTransaction returns the transaction, and starts afresh.
func (c *session) endTransaction() transaction {
	t := c.tx
	c.server.held.Add(int64(-t.bytes))
	c.tx = transaction{selection: t.selection}
	return t
}

func (c *session) multi(command.Args) ([]byte, error) {
	c.tx.open = true
	return okReply, nil
}

func (c *session) queue(spec *command.Spec, args command.Args) error {
	if !spec.OnShard() {
		return command.Errorf("Command '%s' not allowed inside a transaction", spec.Name)
	}
	if spec.Name == "select" {
		// Queued, it would fail by itself and leave the rest to run in the wrong database.
		db, err := command.ParseDB(args[1])
		if err != nil {
			return err
		}
		c.tx.selects = &db
	}
	together := c.tx.place.Add(spec, args)
	if c.tx.place.Detach(); !together {
		return command.ErrCrossSlot
	}
	encoded := command.Append(nil, args...)
	if err := c.grow(len(args), len(encoded)); err != nil {
		return err
	}
	c.tx.commands, c.tx.write = append(c.tx.commands, encoded), c.tx.write || spec.Has(command.Write)
	c.reply(queuedReply)
	return nil
}

func (c *session) exec(command.Args) ([]byte, error) {
	if !c.tx.open {
		return nil, command.Errorf("EXEC without MULTI")
	}
	t := c.endTransaction()
	if t.doomed {
		return nil, resp.Error("EXECABORT Transaction discarded because of previous errors.")
	}
	args := command.Transaction(t.tokens, t.commands)
	if t.selects == nil || *t.selects == t.db {
		c.submit(t.place.Hash(), t.write, args, part{})
		return nil, nil
	}
	// The database of the next command depends on whether the transaction runs.
	c.pipe.settle()
	body := command.Append(command.AppendHeader(nil, c.proto, command.Whole), t.db.In(args)...)
	tag := t.place.Hash()
	result := c.pipe.call(router.Call{Shard: c.server.spec.ShardOf(tag), Tag: tag, Write: t.write, Body: body})
	reply, err := result.Body, result.Err
	switch v, _, _ := resp.Parse(reply); v.Kind {
	case resp.Array:
		c.setDB(*t.selects)
	case resp.Nil:
	default:
		c.tx.unselected = true
	}
	if err != nil && !t.write {
		err = readFailure(err)
	}
	return reply, err
}

func (c *session) discard(args command.Args) ([]byte, error) {
	if !c.tx.open {
		return nil, command.Errorf("DISCARD without MULTI")
	}
	return c.unwatch(args)
}

func (c *session) unwatch(command.Args) ([]byte, error) {
	c.endTransaction()
	return okReply, nil
}

func (c *session) watch(args command.Args) ([]byte, error) {
	for _, key := range args[1:] {
		if err := c.watchKey(key); err != nil {
			return nil, readFailure(err)
		}
	}
	return okReply, nil
}

func (c *session) watchKey(key []byte) error {
	together := c.tx.place.AddKey(key)
	if c.tx.place.Detach(); !together {
		return command.ErrCrossSlot
	}
	token, err := c.keysOfTag(c.tx.place.Hash()).Watch(key)
	if err == nil {
		err = c.grow(1, len(token))
	}
	if err == nil {
		c.tx.tokens = append(c.tx.tokens, token...)
	}
	return err
}
