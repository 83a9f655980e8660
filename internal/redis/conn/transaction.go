package conn

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var queuedReply = resp.AppendSimple(nil, "QUEUED")

// transaction gathers what EXEC sends as one command.
type transaction struct {
	selection // outlasts the transaction

	open bool
	// doomed means that a command or a WATCH failed, so EXEC must not go ahead.
	doomed bool
	// failedWatch is the digest of the WATCH that alone has doomed it, while nothing has been read since. To repeat that one mends it.
	failedWatch [sha256.Size]byte

	// patient means that a queued command or a WATCH was, and takes that one may take a job.
	patient, takes bool

	write    bool
	tags     tags
	tokens   []byte
	commands [][]byte
	sources  command.Sources
	// digest is of the commands as they were sent, without their Turns.
	digest uint64
	// shas has the word of each EVALSHA that is queued as an EVAL, by its place.
	shas map[int]string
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
	if c.shared.pressed() && t.bytes+bytes > lightBytes && !t.patient { // a patient command has waited for room
		return errOverloaded
	}
	t.words, t.bytes = t.words+words, t.bytes+bytes
	c.shared.held.Add(int64(bytes))
	c.queued.set(t.bytes, c.pipe.now)
	return nil
}

// endTransaction returns the transaction, and starts afresh.
func (c *session) endTransaction() transaction {
	t := c.tx
	c.shared.held.Add(int64(-t.bytes))
	c.queued.set(0, c.pipe.now)
	c.tx = transaction{selection: t.selection}
	return t
}

// admitTags adds a command's keys to the transaction's, unless the command is refused for them.
func (c *session) admitTags(spec *command.Spec, args command.Args) error {
	on := c.tx.tags
	if on.add(spec, args); len(on.others) > command.MaxArgs {
		return command.ErrRequestSize
	}
	c.tx.tags = on
	c.tx.patient = c.tx.patient || c.patient
	c.tx.takes = c.tx.takes || c.takes
	return nil
}

func (c *session) multi(command.Args) ([]byte, error) {
	c.tx.open = true
	return okReply, nil
}

func (c *session) queue(spec *command.Spec, args command.Args) error {
	if !spec.OnShard() {
		return command.Errorf("Command '%s' not allowed inside a transaction", spec.Name)
	}
	if err := command.CheckQueued(args, c.shared.Backend.Format()); err != nil {
		return err
	}
	if spec.Name == "select" {
		// Queued, it would fail by itself and leave the rest to run in the wrong database.
		db, err := command.ParseDB(args[1])
		if err != nil {
			return err
		}
		c.tx.selects = &db
	}
	if err := c.admitTags(spec, args); err != nil {
		return err
	}
	encoded := c.tx.sources.Encode(c.withTurn(spec, args))
	if err := c.grow(len(args), len(encoded)); err != nil {
		return err
	}
	c.tx.commands, c.tx.write = append(c.tx.commands, encoded), c.tx.write || spec.Has(command.Write)
	for _, word := range args {
		c.tx.digest = c.tx.digest*spreading + xxhash.Sum64(word)
	}
	c.reply(queuedReply)
	return nil
}

// noteSHA is for the command that was queued last.
func (t *transaction) noteSHA(word []byte) {
	if t.shas == nil {
		t.shas = map[int]string{}
	}
	t.shas[len(t.commands)-1] = string(word)
}

func (c *session) exec(command.Args) ([]byte, error) {
	if !c.tx.open {
		return nil, command.Errorf("EXEC without MULTI")
	}
	t := c.endTransaction()
	if t.doomed {
		return nil, resp.Error("EXECABORT Transaction discarded because of previous errors.")
	}
	args, o := command.Transaction(t.tokens, t.commands), op{hash: t.tags.first(), others: t.tags.others, write: t.write}
	c.patient, c.takes = c.patient || t.patient, t.takes
	identity := command.Args{t.tokens, binary.BigEndian.AppendUint64(nil, t.digest)}
	if t.selects == nil || *t.selects == t.db {
		c.submitUnlessResent(o, args, identity, nil)
		return nil, nil
	}
	// The database of the next command depends on whether the transaction runs.
	var reply []byte
	o.replied = &reply
	selects := *t.selects
	c.submitUnlessResent(o, args, identity, func() {
		switch v, _, _ := resp.Parse(reply); v.Kind {
		case resp.Array:
			c.setDB(selects)
		case resp.Nil:
		default:
			c.tx.unselected = true
		}
	})
	return nil, nil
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

// watch waits through an outage if it is alone, as a read does. Some libraries leave a connection whose WATCH has failed to their next caller.
func (c *session) watch(args command.Args) ([]byte, error) {
	if err := c.admitTags(command.Lookup(args[0]), args); err != nil {
		return nil, err
	}
	var tokens [][]byte
	db := c.tx.db
	c.work(op{hash: noKeys, mayWait: true}, func(call Caller, _ time.Duration) (_ []byte, err error) {
		tokens, err = command.Watch(db, args[1:], func(tag uint64, write bool, body []byte) ([]byte, error) {
			result := call(router.Call{Tag: tag, Write: write, Body: body})
			return result.Body, result.Err
		})
		return nil, err
	}, func(_ []byte, err error) {
		reply, err := c.watched(args, tokens, err)
		c.conclude(args, reply, err)
	})
	return nil, nil
}

// watched takes in the outcome of a WATCH.
func (c *session) watched(args command.Args, tokens [][]byte, err error) ([]byte, error) {
	if err != nil || c.tx.doomed {
		digest := sha256.Sum256(command.Append(nil, args[1:]...))
		sound := !c.tx.doomed || c.tx.failedWatch == digest
		if err != nil {
			if c.refuse(readFailure(err), args, true); sound {
				c.tx.failedWatch = digest
			}
			return nil, nil
		}
		if sound {
			c.tx.doomed = false
			clear(c.tx.failedWatch[:])
		}
	}
	for _, token := range tokens {
		if err := c.grow(1, len(token)); err != nil {
			return nil, err
		}
		c.tx.tokens = append(c.tx.tokens, token...)
	}
	return okReply, nil
}
