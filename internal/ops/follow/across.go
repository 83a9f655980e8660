package follow

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A command on several tags gives one key, its destination, something that depends on the others, and may then take
// that from its first key. Nothing later is sent until the destination's change is saved. So a run that finds that
// change missing also finds the other keys as the command did, and needs no transaction.

// across takes such a command. A master passes on only those that had an effect.
func (r *replayer) across(ctx context.Context, name string, args, keys command.Args) error {
	db, from, to := r.at.DB, keys[0], key{r.at.DB, string(keys[1])}
	give, takeAway := func() error { return r.workOut(ctx, args, keys, to) }, func() {}
	switch name {
	case "smove": // which names what it moves
		r.run(db, "sadd", keys[1], args[3])
		r.run(db, "srem", from, args[3])
		return nil
	case "rpoplpush", "lmove":
		pop, index, push := "rpop", "-1", "lpush"
		if name == "lmove" && command.Is(args[3], "left") {
			pop, index = "lpop", "0"
		}
		if name == "lmove" && command.Is(args[4], "right") {
			push = "rpush"
		}
		give = func() error { return r.pushElement(ctx, from, index, push, keys[1]) }
		takeAway = func() { r.run(db, pop, from) }
	case "rename", "renamenx":
		give = func() error { return r.copyKey(ctx, from, to) }
		takeAway = func() { r.run(db, "del", from) }
	case "copy":
		if at := slices.IndexFunc(args[3:], func(word []byte) bool { return command.Is(word, "db") }); at >= 0 && at+4 < len(args) {
			var err error
			if to.db, err = command.ParseDB(args[at+4]); err != nil {
				return unsupported(args, err)
			}
		}
		give = func() error { return r.copyKey(ctx, from, to) }
	case "georadius", "georadiusbymember", "sort":
	case "sunionstore", "sinterstore", "sdiffstore", "zunionstore", "zinterstore", "zdiffstore", "zrangestore", "geosearchstore", "bitop", "pfmerge":
		to.name = string(keys[0])
	default:
		return unsupported(args, command.ErrCrossSlot)
	}
	given, err := r.wasGiven(ctx, to)
	if given {
		r.position++
	} else if err == nil {
		err = give()
	}
	if err == nil {
		err = r.flushKey(ctx, []byte(to.name))
	}
	takeAway()
	return err
}

// wasGiven reports whether a key's shard has the next change from an earlier run.
func (r *replayer) wasGiven(ctx context.Context, k key) (bool, error) {
	if r.position >= r.doubtful {
		return false, nil
	}
	pact, err := r.to.pactAt(ctx, cluster.Point(k.hash()))
	return int(r.author.Part) < len(pact.Positions) && pact.Positions[r.author.Part] > r.position, err
}

func (r *replayer) pushElement(ctx context.Context, from []byte, index, push string, to []byte) error {
	if err := r.flushKey(ctx, from); err != nil {
		return err
	}
	read := ingest.Timeless(r.at.DB.In(command.Words("lindex", string(from), index)))
	v, err := r.to.ask(ctx, cluster.Point(cluster.Hash(from)), false, read)
	if err != nil || v.Kind == resp.Nil {
		return cmp.Or(err, command.Errorf("the cluster lacks that list"))
	}
	r.run(r.at.DB, push, to, v.Text)
	return nil
}

// fetch returns a key as it is after all that was added.
func (r *replayer) fetch(ctx context.Context, name []byte) (command.Entry, error) {
	k := key{r.at.DB, string(name)}
	if err := r.flushKey(ctx, name); err != nil {
		return command.Entry{}, err
	}
	e, err := k.entryIn(r.to.call(ctx, cluster.Point(k.hash()), false, dumpBody([]key{k})))
	if _, refused := errors.AsType[resp.Error](err); refused {
		return r.to.fetchInPages(ctx, k, err)
	}
	return e, err
}

func (r *replayer) copyKey(ctx context.Context, from []byte, to key) error {
	e, err := r.fetch(ctx, from)
	if e.DB, e.Name = to.db, []byte(to.name); err == nil {
		r.put(&e)
	}
	return err
}

// workOut runs a command here, on copies of its keys.
func (r *replayer) workOut(ctx context.Context, args, keys command.Args, to key) error {
	var inputs []command.Entry
	for _, name := range keys {
		if e, err := r.fetch(ctx, name); err != nil {
			return err
		} else if len(e.Values) > 0 {
			inputs = append(inputs, e)
		}
	}
	result, err := to.entryIn(command.WorkOut(inputs, r.at.DB.In(args), dumpBody([]key{to})))
	if err == nil {
		r.put(&result)
	}
	return err
}
