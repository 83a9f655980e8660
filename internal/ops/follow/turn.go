package follow

import (
	"bytes"
	"context"
	"errors"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

var (
	errOvertaken = errors.New("another cut-over has taken over, and settles which side takes writes")
	errDecided   = errors.New("the cut-over has been decided, so the source stays stopped: run it again to open the cluster")
)

// record is what the cut-overs of a follow keep in the home shard. It changes only by compare-and-swap.
type record struct {
	// Turn numbers the latest cut-over, which alone may decide. Step rises with each write, which voids any that was given up.
	Job, Turn, Step uint64
	// Fenced are the servers whose writes a cut-over may have stopped.
	Fenced []string
	// Decided has each master's tally at the decision, and is empty before it.
	Decided []tally
	// Recoveries are the shards' from before the keys were compared.
	Recoveries []int64

	// The rest is for a job that has retired the cluster (retire.go). End is that of its last feed, and Earlier has those of any others.
	End       *feed.Ending  `cbor:",omitempty"`
	Earlier   []feed.Ending `cbor:",omitempty"`
	CalledOff bool          `cbor:",omitempty"`
}

// tally stays the same only while a server takes no write.
type tally struct {
	Process, History string
	Changes, Saved   int64
}

// turn is one cut-over's hold on the record.
type turn struct {
	record
	to          *Target
	job, number uint64
	stored      []byte
	// recoveries are those that this run began with.
	recoveries []int64
}

// read learns the record, and chooses a number above its Turn. The first write then takes the turn.
func (t *turn) read(ctx context.Context) error {
	err := t.swap(ctx, ingest.SwapCutOver(nil, nil, nil))
	t.number = numberAfter(t.Turn)
	return err
}

func (t *turn) swap(ctx context.Context, args command.Args) error {
	v, err := t.to.ask(ctx, home, true, args)
	if err != nil {
		return err
	}
	if t.stored, t.record = v.Text, (record{}); len(v.Text) > 0 {
		err = codec.Unmarshal(v.Text, &t.record)
	}
	if t.Job < t.job {
		t.record = record{}
	} else if t.Job > t.job {
		t.record, err = record{}, errOvertaken
	}
	return err
}

// write stores the fenced servers, unless another cut-over has written since this one did or read.
// With tallies it also decides, and the home takes no more of the follower.
func (t *turn) write(ctx context.Context, fenced []string, decided []tally) error {
	if t.Turn > t.number {
		return errOvertaken
	}
	var ending *ingest.Pact
	if len(decided) > 0 {
		ending = &ingest.Pact{Job: t.job, Stage: ingest.Ending}
	}
	for len(t.Decided) == 0 {
		next := codec.Marshal(record{Job: t.job, Turn: t.number, Step: t.Step + 1, Fenced: fenced, Decided: decided, Recoveries: t.recoveries})
		if err := t.swap(ctx, ingest.SwapCutOver(t.stored, next, ending)); err != nil || bytes.Equal(t.stored, next) {
			return err
		} else if t.Turn != t.number {
			return errOvertaken
		}
	}
	return errDecided
}
