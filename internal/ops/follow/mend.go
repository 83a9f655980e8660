package follow

import (
	"context"
	"maps"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Some keys cannot be followed exactly. A master does not pass on all that a stream's groups know, and a stored search of
// places depends on who runs it. Once writes have stopped, a cut-over copies such keys anew if they differ, or are too large to tell.

// turnBits are the low bits of a mender's position, below its turn.
const turnBits = 40

// newMender returns a sink that writes beside the follower, as one more part. Nothing of an earlier turn's can land after that.
func (c *comparison) newMender(ctx context.Context, turn uint64) (*sink, error) {
	s := newSink(c.to, command.Author{Runner: c.pact.Runner, Part: uint64(len(c.families))}, turn>>nonceBits<<turnBits)
	return s, c.to.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		_, err := c.to.ask(ctx, shard, true, s.author.Wipe(s.position, command.Databases, new(command.SlotSet), nil))
		return err
	})
}

// mend copies the inexact keys anew, and makes them suspects.
func (c *comparison) mend(ctx context.Context, mender *sink) error {
	if err := c.atSource(slices.Collect(maps.Keys(c.inexact)), func(master *conn, share []key) error {
		return master.dump(share, func(k key, e *command.Entry) error {
			c.suspects[k] = suspect{}
			return mender.load(ctx, e)
		})
	}); err != nil {
		return err
	}
	c.Mended, c.inexact = len(c.inexact), nil
	return mender.flush(ctx)
}

// rehearse is all, but for the keys that a cut-over will mend.
func (c *comparison) rehearse(ctx context.Context) error {
	c.inexact = map[key]digest{}
	return c.all(ctx)
}

// settle returns nil if every key of a source that takes no writes is the same in the cluster.
func (c *comparison) settle(ctx context.Context, mender *sink) error {
	if err := c.rehearse(ctx); err != nil {
		return err
	} else if err := c.compareInPages(ctx); err != nil {
		return err
	} else if err := c.mend(ctx, mender); err != nil {
		return err
	} else if err := c.lookAgain(ctx, 3); err != nil { // keys still expire
		return err
	}
	c.Rough = 0
	return c.differences(1)
}
