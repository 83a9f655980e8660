// Package bench is the workload that measures a store's throughput and latency on plain reads and
// writes of Zipf keys, and checks every answer as it arrives.
package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// Kind is what an operation does.
type Kind uint8

// A store that is not given a hot key never sees Incr.
const (
	Get Kind = iota
	Set
	Incr
)

// Op is one operation. A Set stores loadgen.AppendValue(nil, Salt, ID, Size).
type Op struct {
	Kind     Kind
	Key      string
	Salt, ID uint64
	Size     int

	rank  int
	due   time.Duration
	floor uint64
}

// Conn is a connection to the store under test.
type Conn interface {
	// Do sends the operations together, and calls reply for each in order, with
	// the value read, the new count in decimal, or the store's refusal. The
	// value is valid only during the call. An error from Do ends the run.
	Do(ops []Op, reply func(op *Op, value []byte, refusal error)) error
	Close() error
}

// Dialer opens the nth connection.
type Dialer func(ctx context.Context, n int) (Conn, error)

// Data is the keys and values that all runs share.
type Data struct {
	Prefix     string
	Keys       int
	ValueBytes int
	// Uniform chooses all keys equally often, so that no cache helps.
	Uniform bool
}

// Standard is the data of the published comparison.
var Standard = Data{Prefix: "bench:", Keys: 200_000, ValueBytes: 1024}

const (
	maxKeys         = 50_000_000
	maxValueBytes   = 16 << 20
	preloadPatience = 10 * time.Second
)

// Bench runs loads on one store, one after another.
type Bench struct {
	dial   Dialer
	data   Data
	names  []string
	draw   func(*rand.Rand) int
	salt   uint64
	epoch  time.Time
	lastID atomic.Uint64
	fresh  *check.Freshness
	// Meter, if set, returns the CPU time that the servers have used so far.
	Meter func() time.Duration
}

// New checks the data. It opens no connection.
func New(dial Dialer, data Data) (*Bench, error) {
	if data.Keys < 1 || data.Keys > maxKeys {
		return nil, fmt.Errorf("the number of keys must be 1 to %d, not %d", maxKeys, data.Keys)
	}
	if data.ValueBytes < loadgen.MinValueBytes || data.ValueBytes > maxValueBytes {
		return nil, fmt.Errorf("values must be %d to %d bytes, not %d", loadgen.MinValueBytes, maxValueBytes, data.ValueBytes)
	}
	b := &Bench{dial: dial, data: data, draw: loadgen.Popularity(data.Keys, data.Uniform), salt: rand.Uint64(), epoch: time.Now(), fresh: check.NewFreshness(data.Keys)}
	for rank := range data.Keys {
		b.names = append(b.names, data.Prefix+strconv.Itoa(rank))
	}
	return b, nil
}

func (b *Bench) now() time.Duration { return time.Since(b.epoch) }

func (b *Bench) op(kind Kind, rank int) Op {
	return Op{Kind: kind, Key: b.names[rank], Salt: b.salt + uint64(rank), Size: b.data.ValueBytes, rank: rank}
}

// Preload writes every key, with the value whose id is zero. Call it once, before any Run.
func (b *Bench) Preload(ctx context.Context, connections, pipeline int) error {
	var sweepers []loadgen.Sweeper
	for n := range connections {
		conn, err := b.dial(ctx, n)
		if err != nil {
			return fmt.Errorf("preload: %w", err)
		}
		defer conn.Close()
		sweepers = append(sweepers, func(ranks []int, failed func(int, error)) error {
			ops := make([]Op, len(ranks))
			for i, rank := range ranks {
				ops[i] = b.op(Set, rank)
			}
			return conn.Do(ops, func(op *Op, _ []byte, refusal error) {
				if refusal != nil {
					failed(op.rank, refusal)
				}
			})
		})
	}
	sweep := loadgen.Sweep{Keys: b.data.Keys, Batch: min(pipeline, max(1<<18/b.data.ValueBytes, 1)), Patience: preloadPatience}
	if err := sweep.Run(ctx, sweepers); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return nil
}
