package follow

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// ErrUnsupported means that the source has a key or a command that a cluster cannot take.
var ErrUnsupported = errors.New("cannot be followed")

// Checkpoint is a place between two commands of a master's stream.
type Checkpoint struct {
	// Offset counts the stream's bytes, as the master does. Position is the same place on the shards' scale, which
	// goes on rising when a part is copied anew. A command's changes take the positions of its first bytes.
	Offset   int64
	Position uint64
	// DB is the one that the stream has selected.
	DB command.DB
}

// replayer turns a master's stream into changes.
type replayer struct {
	*sink
	slots *ingest.SlotSet
	at    Checkpoint
	// doubtful is the last position that an earlier run has given to any shard.
	doubtful uint64
}

// replay reads commands until that fails. Whenever the sink is full, or the stream has run dry, it saves their changes and calls reached.
func (r *replayer) replay(ctx context.Context, in *bufio.Reader, dry func() bool, reached func(Checkpoint)) error {
	var args command.Args
	for r.position = r.at.Position; ; {
		v, size, err := readValue(in, 1)
		if err != nil {
			return err
		} else if len(v.Items) == 0 {
			return fmt.Errorf("the source's stream has a %w", resp.ErrMalformed)
		}
		args = args[:0]
		for _, word := range v.Items {
			args = append(args, word.Text)
		}
		if err := r.take(ctx, args); err != nil {
			return err
		}
		r.at.Offset, r.at.Position = r.at.Offset+int64(size), r.at.Position+uint64(size)
		if r.position = r.at.Position; r.full() || (in.Buffered() == 0 && dry()) {
			if err := r.flush(ctx); err != nil {
				return err
			}
			reached(r.at)
		}
	}
}

func unsupported(args command.Args, why error) error {
	return fmt.Errorf("the source ran %.128q, which %w: %w", args[:min(len(args), 2)], ErrUnsupported, why)
}

// take adds one command's changes. Those of a transaction need not stay together, since the cluster is shut.
func (r *replayer) take(ctx context.Context, args command.Args) (err error) {
	switch name := strings.ToLower(string(args[0])); name {
	case "ping", "replconf", "multi", "exec", "publish", "spublish", "script":
		return nil
	case "pfcount": // which has only cached its count in the value
		return nil
	case "cluster":
		return fmt.Errorf("%w: it ran %.32q", ErrSlotMoved, args[:min(len(args), 4)])
	case "flushall":
		return r.wipe(ctx, command.Databases, r.slots)
	case "flushdb":
		return r.wipe(ctx, r.at.DB, r.slots)
	case "select":
		if r.at.DB, err = command.ParseDB(args[len(args)-1]); err != nil {
			return unsupported(args, err)
		}
		return nil
	case "xadd", "xtrim":
		args = withoutLimit(args)
	}
	spec, err := command.Find(args)
	if spec == nil {
		return unsupported(args, errors.New("spotkv lacks that command"))
	} else if err != nil {
		return unsupported(args, err)
	}
	keys, step := spec.KeysIn(args)
	for key := range slices.Chunk(keys, step) {
		switch slot := command.RedisSlot(key[0]); {
		case r.slots.Has(slot):
		case len(keys) == 1 && slices.Contains([]string{"del", "unlink", "hdel"}, spec.Name):
			return nil // a stray copy, which was left out, has expired or been evicted
		default:
			return fmt.Errorf("%w: slot %d is written by another master", ErrSlotMoved, slot)
		}
	}
	switch {
	case len(keys) == 0 || !spec.Has(command.Write) || spec.Has(command.Script):
		return unsupported(args, errors.New("it is no plain write"))
	case spec.Name == "sort" && command.SortsByOtherKeys(args):
		return unsupported(args, errors.New("its patterns read keys that it does not name"))
	case spec.Name == "msetex": // which is passed on only if it has set its keys
		lifetime := slices.DeleteFunc(slices.Clone(args[2+len(keys):]), func(word []byte) bool { return command.Is(word, "nx") || command.Is(word, "xx") })
		for pair := range slices.Chunk(keys, step) {
			r.run(r.at.DB, "set", slices.Concat(pair, lifetime)...)
		}
	case spec.Has(command.Spans) || spec.Name == "msetnx": // which is passed on only if it has set its keys
		for key := range slices.Chunk(keys, step) {
			r.run(r.at.DB, strings.TrimSuffix(spec.Name, "nx"), key...)
		}
	case new(command.Place).Add(spec, args):
		r.add(ingest.ChangeBy(r.at.DB, keys[0], args))
	default:
		err = r.across(ctx, spec.Name, args, keys)
		if _, refused := errors.AsType[resp.Error](err); refused {
			return fmt.Errorf("at %.128q: %w", args[:2], err)
		}
	}
	return err
}

// withoutLimit mends a trim that a master has made exact. It leaves the LIMIT in, which only a replica accepts, and ignores.
func withoutLimit(args command.Args) command.Args {
	for i := 2; i+1 < len(args); i++ {
		switch word := args[i]; {
		case command.Is(word, "limit"):
			return slices.Delete(args, i, i+2)
		case command.Is(word, "maxlen") || command.Is(word, "minid"):
			if i++; command.Is(args[i], "=") {
				i++
			}
		case !command.Is(word, "nomkstream"):
			return args
		}
	}
	return args
}
