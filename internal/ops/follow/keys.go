package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file reads whole keys: from a snapshot, from a server, and from the cluster.

// pipelineKeys is how many a server is asked for at once.
const pipelineKeys = 500

type key struct {
	db   command.DB
	name string
}

func (k key) hash() uint64 { return cluster.Hash([]byte(k.name)) }

func (k key) slot() int { return command.RedisSlot([]byte(k.name)) }

func (k key) String() string { return fmt.Sprintf("%.128q in database %d", k.name, k.db) }

// gather reads a key's members into one entry.
func gather(k rdb.Key, members func(func(rdb.Member) error) error) (e command.Entry, err error) {
	switch {
	case k.Type == rdb.Foreign:
		err = command.Errorf("it is %s, which spotkv lacks", cmp.Or(k.What, "of a type"))
	case k.DB >= command.Databases:
		err = command.Errorf("spotkv has databases 0 to %d", command.Databases-1)
	default:
		var gauge command.Gauge
		e = command.Entry{Kind: command.EntryKindOf(k.Type), DB: command.DB(k.DB), Name: k.Name, Expiry: cluster.Millis(k.Expiry)}
		err = members(func(m rdb.Member) error {
			e.AddMember(m)
			return gauge.Add(k.Type, m)
		})
	}
	if err != nil {
		err = fmt.Errorf("the key %.128q in database %d %w: %w", k.Name, k.DB, ErrUnsupported, err)
	}
	return e, err
}

// loadSnapshot saves the keys of an RDB file that are admitted, expired or not.
func (s *sink) loadSnapshot(ctx context.Context, file io.Reader, size int64, admit func(key) bool) error {
	r, err := rdb.NewReader(file, size, command.MaxCollectionBytes)
	for err == nil {
		var k rdb.Key
		if k, err = r.Next(); err != nil {
			break
		} else if k.Type != rdb.Foreign && !admit(key{command.DB(k.DB), string(k.Name)}) {
			continue
		}
		e, err := gather(k, r.Members)
		if err != nil {
			return err
		} else if err := s.load(ctx, &e); err != nil {
			return err
		}
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the source's snapshot: %w", err)
	}
	return s.flush(ctx)
}

// entry takes the replies to DUMP and PEXPIRETIME. That of an absent key has no values.
func (k key) entry(dump, expiry resp.Value) (command.Entry, error) {
	if dump.Kind == resp.Nil || expiry.Int == -2 {
		return command.Entry{DB: k.db, Name: []byte(k.name)}, nil
	}
	p, err := rdb.OpenPayload(dump.Text, command.MaxCollectionBytes)
	if err != nil {
		return command.Entry{}, fmt.Errorf("the key %v %w: %w", k, ErrUnsupported, err)
	}
	return gather(rdb.Key{DB: uint64(k.db), Name: []byte(k.name), Type: p.Type(), Expiry: max(expiry.Int, 0)}, p.Members)
}

// read returns a command on the key for its shard.
func (k key) read(name string, rest ...string) command.Args {
	return ingest.Timeless(k.db.In(command.Words(append([]string{name, k.name}, rest...)...)))
}

// dumpBody asks a shard for some keys.
func dumpBody(keys []key) []byte {
	var commands []command.Args
	for _, k := range keys {
		commands = append(commands, k.read("dump"), k.read("pexpiretime"))
	}
	return command.Body(commands...)
}

// repliesIn returns those to so many commands, or the first error among them.
func repliesIn(reply []byte, commands int) ([]resp.Value, error) {
	values, err := command.Replies(reply)
	for _, v := range values {
		err = cmp.Or(err, v.Err())
	}
	if err != nil || len(values) != commands {
		return nil, cmp.Or(err, resp.ErrMalformed)
	}
	return values, nil
}

// eachDumped reads the reply to a dumpBody.
func eachDumped(keys []key, reply []byte, visit func(key, *command.Entry)) error {
	values, err := repliesIn(reply, 2*len(keys))
	if err != nil {
		return err
	}
	for i, k := range keys {
		e, err := k.entry(values[2*i], values[2*i+1])
		if err != nil {
			return err
		}
		visit(k, &e)
	}
	return nil
}

// entryIn is eachDumped for the result of a call for this key alone.
func (k key) entryIn(reply []byte, failure error) (e command.Entry, err error) {
	if failure != nil {
		return e, failure
	}
	err = eachDumped([]key{k}, reply, func(_ key, found *command.Entry) { e = *found })
	return e, err
}

// askEach runs some commands on each of some keys, and visits their replies.
func (c *conn) askEach(keys []key, commands []string, visit func(key, []resp.Value) error) (err error) {
	replies := make([]resp.Value, len(commands))
	for some := range slices.Chunk(keys, pipelineKeys) {
		selects := func(i int) bool { return i == 0 || some[i].db != some[i-1].db }
		var out []byte
		for i, k := range some {
			if selects(i) {
				out = resp.AppendCommand(out, "SELECT", strconv.Itoa(int(k.db)))
			}
			for _, name := range commands {
				out = resp.AppendCommand(out, name, k.name)
			}
		}
		err = c.send(out)
		for i, k := range some {
			if err == nil && selects(i) {
				_, err = c.receive()
			}
			for j := 0; j < len(replies) && err == nil; j++ {
				replies[j], err = c.receive()
			}
			if err == nil {
				err = visit(k, replies)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// dump visits some keys as the server has them now.
func (c *conn) dump(keys []key, visit func(key, *command.Entry) error) error {
	return c.askEach(keys, []string{"DUMP", "PEXPIRETIME"}, func(k key, replies []resp.Value) error {
		e, err := k.entry(replies[0], replies[1])
		if err != nil {
			return err
		}
		return visit(k, &e)
	})
}

// databases returns those that have keys.
func (c *conn) databases() (all []command.DB, err error) {
	names, err := c.info("keyspace")
	for name := range names {
		name = strings.TrimPrefix(name, "db")
		db, err := command.ParseDB([]byte(name))
		if err != nil {
			return nil, fmt.Errorf("database %s %w: %w", name, ErrUnsupported, err)
		}
		all = append(all, db)
	}
	return all, err
}

// scan visits the keys of all databases, a page at a time. The visit may use the connection.
func (c *conn) scan(visit func([]key) error) error {
	databases, err := c.databases()
	if err != nil {
		return err
	}
	for _, db := range databases {
		for cursor := ""; cursor != "0"; {
			if _, err := c.do("SELECT", strconv.Itoa(int(db))); err != nil {
				return err
			}
			page, err := c.do("SCAN", cmp.Or(cursor, "0"), "COUNT", strconv.Itoa(pipelineKeys))
			if err != nil || len(page.Items) != 2 {
				return cmp.Or(err, resp.ErrMalformed)
			}
			var keys []key
			for _, item := range page.Items[1].Items {
				keys = append(keys, key{db, string(item.Text)})
			}
			if err := visit(keys); err != nil {
				return err
			}
			cursor = string(page.Items[0].Text)
		}
	}
	return nil
}
