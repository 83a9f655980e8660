package follow

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/hyperloglog"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// expirySlack is how far two expiries may differ, in milliseconds. A cluster keeps them on a clock of its own.
	expirySlack = 1000
	// dumpedKeys is how many a shard is asked for at once.
	dumpedKeys = 128
)

// digest stands for a key's value, however that is encoded. It is zero for an absent key.
type digest struct {
	kind command.EntryKind
	// length is what the kind's command in lengths gives.
	length int64
	sum    uint64
	// untold sums up what a master does not always tell its replicas of a stream: times, counts and idle consumers.
	untold uint64
	// padding counts the zeros at the end of a string, which sum leaves out.
	padding int
	// fieldExpiry is the mean of the fields that have one.
	expiry, fieldExpiry float64
	// rough means that the key was too large for DUMP, so that sum and fieldExpiry are not known.
	rough bool
}

var lengths = map[command.EntryKind]string{
	command.HashEntry: "hlen", command.SetEntry: "scard", command.SortedSetEntry: "zcard", command.ListEntry: "llen", command.StreamEntry: "xlen",
}

func digestOf(e *command.Entry) (d digest) {
	if len(e.Values) == 0 {
		return d
	}
	d = digest{kind: e.Kind, expiry: float64(e.Expiry)}
	var text, group, consumer []byte
	var timed float64
	for m := range slices.Chunk(e.Values, e.Kind.Stride()) {
		text = codec.AppendBytes(text[:0], m[0])
		switch d.length++; e.Kind {
		case command.StringEntry:
			value := hyperloglog.Canonical(m[0])
			trimmed := bytes.TrimRight(value, "\x00")
			text, d.padding = codec.AppendBytes(text[:0], trimmed), len(value)-len(trimmed)
		case command.ListEntry:
			text = codec.AppendUints(text, uint64(d.length))
		case command.SortedSetEntry:
			if command.ValueScore(m[1]) != 0 { // whose sign some encodings lose
				text = append(text, m[1]...)
			}
		case command.HashEntry, command.TimedHashEntry:
			if d.kind, text = command.HashEntry, codec.AppendBytes(text, m[1]); len(m) > 2 && command.ValueTime(m[2]) != 0 {
				text, timed = append(text, 1), timed+1
				d.fieldExpiry += (float64(command.ValueTime(m[2])) - d.fieldExpiry) / timed
			}
		case command.StreamEntry:
			it, _ := rdb.StreamItemOf(rdb.Member{Name: m[0], Value: m[1]})
			if it.Kind != rdb.StreamEntry {
				d.length--
				d.untold += xxhash.Sum64(codec.AppendUints(codec.AppendBytes(text, group), it.ID.Millis, it.ID.Seq, uint64(it.Count), uint64(it.Time), uint64(it.Active)))
			}
			if it.Kind == rdb.StreamConsumer {
				consumer = it.Text
				continue
			} else if it.Kind == rdb.StreamGroup {
				group, consumer = it.Text, nil
			}
			text = codec.AppendBytes(codec.AppendBytes(codec.AppendUints(text, uint64(it.Kind), it.ID.Millis, it.ID.Seq), group), consumer)
		default:
		}
		d.sum += xxhash.Sum64(text)
	}
	return d
}

// near reports whether two expiries count as the same.
func near(a, b float64) bool { return max(a-b, b-a) <= expirySlack }

func (d digest) matches(other digest) bool {
	return d.kind == other.kind && d.length == other.length && d.padding == other.padding && near(d.expiry, other.expiry) &&
		(d.rough || other.rough || (d.sum == other.sum && near(d.fieldExpiry, other.fieldExpiry)))
}

// mends reports whether the cluster's key has the source's outline, but may differ in a way that following cannot help, or comparing cannot show.
func (d digest) mends(ours digest) bool {
	outline := ours
	if d.kind == command.StringEntry && d.padding > ours.padding { // a master does not pass on a BITFIELD that has only padded its string
		outline.padding = d.padding
		return d.matches(outline)
	}
	if outline.rough = true; !d.matches(outline) {
		return false
	}
	return ours.rough || ((d.kind == command.StreamEntry || d.kind == command.SortedSetEntry) && (d.sum != ours.sum || d.untold != ours.untold))
}

// digests returns those of some keys in the cluster, as of makes them. That must be safe for concurrent use.
func (t *Target) digests(ctx context.Context, keys []key, of func(*command.Entry) digest) (map[key]digest, error) {
	var mu sync.Mutex
	found := make(map[key]digest, len(keys))
	note := func(k key, d digest) {
		mu.Lock()
		defer mu.Unlock()
		found[k] = d
	}
	return found, byShard(ctx, t, keys, key.hash, func(ctx context.Context, shard cluster.HashRange, share []key) error {
		read := func(some []key) error {
			reply, err := t.call(ctx, shard, false, dumpBody(some))
			if err == nil {
				err = eachDumped(some, reply, func(k key, e *command.Entry) { note(k, of(e)) })
			}
			if _, refused := errors.AsType[resp.Error](err); refused && len(some) == 1 {
				d, err := t.roughDigest(ctx, some[0])
				note(some[0], d)
				return err
			}
			return err
		}
		for some := range slices.Chunk(share, dumpedKeys) {
			if err := halving(some, read); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *Target) roughDigest(ctx context.Context, k key) (digest, error) {
	expiry, err := t.ask(ctx, cluster.Point(k.hash()), false, k.read("pexpiretime"))
	if err != nil {
		return digest{}, err
	}
	for kind, name := range lengths {
		var length resp.Value
		if length, err = t.ask(ctx, cluster.Point(k.hash()), false, k.read(name)); err == nil { // all but one are of the wrong type
			return digest{kind: kind, length: length.Int, expiry: float64(max(expiry.Int, 0)), rough: true}, nil
		}
	}
	return digest{}, err
}
