package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

const tightWord = "a stream has a word of 16,378 or 2,097,146 bytes"

// Export writes a running cluster's keys to a new RDB file, each shard as of one moment after
// the call, and each transaction whole or not at all. It returns what the file holds.
func Export(ctx context.Context, from Source, to NewFile, d rdb.Dialect, o Options) (total Contents, err error) {
	err = o.atOneCut(ctx, from, &Cut{}, false, func(r *reader) (err error) {
		total, err = o.export(ctx, from.Cluster.Spec(), r, to, d)
		return err
	})
	return total, err
}

func (o *Options) export(ctx context.Context, spec cluster.Spec, from copier, to NewFile, d rdb.Dialect) (total Contents, err error) {
	err = to.write(ctx, o, func(draft *os.File) error {
		var mu sync.Mutex // over file, age, depths and total
		file, age := rdb.NewWriter(draft, d), rdb.String.Age()
		depths := map[cluster.ShardID]cluster.Depth{}
		err := o.eachShard(ctx, "exported", Tiling(spec, depthIn(from.expected())), func(ctx context.Context, shard cluster.ShardID, add adder) (Contents, error) {
			s, err := newSpool()
			if err != nil {
				return Contents{}, err
			}
			defer s.Close()
			w := &rdbEncoder{spool: s, dialect: d, buffer: bufio.NewWriterSize(s, 256<<10)}
			var c Copied
			err = o.retry(ctx, func(err error) bool { return !isFinal(err) }, func() (err error) {
				c, err = from.copyShard(ctx, shard, w)
				return err
			})
			switch {
			case errors.Is(err, errBornLate):
				return Contents{}, errLeftOut
			case err != nil:
				return Contents{}, err
			case c.Emptied && !o.WithoutLost:
				return Contents{}, fmt.Errorf("shard %d lacks keys that `spotkv recover` gave up: restore them from a backup first. "+
					"If they have come back another way, or to do without them, pass --accept-data-loss", shard)
			case c.Following && !o.WhileFollowing:
				return Contents{}, fmt.Errorf("%w. To export it all the same, pass --accept-data-loss", errFollowing)
			case w.streams.Age == rdb.TightAge && d == rdb.Valkey && !o.NewValkey:
				return Contents{}, errors.New(tightWord + ", which Valkey 9.0 would load and misread: delete that entry, or pass --for valkey-9.1")
			}
			add(spec.Children(shard, 0, c.Depth))
			if err := w.rewind(); err != nil {
				return Contents{}, local(err)
			}
			mu.Lock()
			defer mu.Unlock()
			c.Scripts, c.Tokens, age, depths[shard] = 0, 0, max(age, w.age, w.streams.Age), c.Depth
			total.add(c.Contents)
			_, err = io.Copy(file, s)
			return c.Contents, err
		})
		if err == nil && !slices.Equal(slices.Sorted(maps.Keys(depths)), Tiling(spec, func(shard cluster.ShardID) cluster.Depth { return depths[shard] })) {
			err = errCutLost
		} else if err == nil {
			err = from.confirm(ctx, o)
		}
		if err != nil {
			return err
		}
		if age == rdb.TightAge && o.Tell != nil {
			o.Tell("The file needs Valkey 9.1, or with --for redis Redis 8.8, since " + tightWord + ".")
		}
		return file.Finish(age)
	})
	return total, err
}

// rdbEncoder writes one shard's keys as records that can follow any others.
type rdbEncoder struct {
	spool
	dialect rdb.Dialect
	buffer  *bufio.Writer
	db      command.DB // the last selected, or command.Databases
	age     rdb.Age
	streams rdb.StreamWriter
}

func (w *rdbEncoder) begin() error {
	w.buffer.Reset(w.spool)
	w.db, w.age, w.streams = command.Databases, rdb.String.Age(), rdb.StreamWriter{}
	return w.reset()
}

func (w *rdbEncoder) add(e *command.Entry) error {
	if !e.IsKey() {
		return nil // to Redis, loaded scripts are a cache, and it has no tokens
	}
	b := w.buffer.AvailableBuffer()
	if e.DB != w.db {
		b, w.db = rdb.AppendSelect(b, uint64(e.DB)), e.DB
	}
	if e.Offset == 0 {
		b = w.dialect.AppendKey(b, rdb.Key{Name: e.Name, Type: e.Kind.RDBType(), Expiry: int64(e.Expiry)}, e.Total)
	}
	w.age = max(w.age, e.Kind.RDBType().Age())
	_, err := w.buffer.Write(e.AppendMembers(b, w.dialect, &w.streams))
	return err
}

// rewind makes the spool ready to be read.
func (w *rdbEncoder) rewind() error {
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	_, err := w.Seek(0, io.SeekStart)
	return err
}
