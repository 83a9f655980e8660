package follow

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// Some keys cannot be followed exactly. A master does not pass on all that a stream's groups know, and a stored search of
// places depends on who runs it. Once writes have stopped, a cut-over copies such keys anew if they differ, or are too large to tell.

// turnBits are the low bits of a mender's position, below its turn.
const turnBits = 40

// newMender returns a sink that writes beside the follower, as one more part. Nothing of an earlier turn's can land after that.
func (c *comparison) newMender(ctx context.Context, turn uint64) (*sink, error) {
	s := newSink(c.to, ingest.Author{Runner: c.pact.Runner, Part: uint64(len(c.families))}, turn>>nonceBits<<turnBits)
	_, err := s.stampShards(ctx)
	return s, err
}

// mend copies the inexact keys anew, and makes them suspects. The follower may yet change one, as when it expires. So each is
// watched in the cluster, then read at the source, and written only once the follower has passed that moment, and if it has left the key alone.
func (c *comparison) mend(ctx context.Context, mender *sink) error {
	if len(c.inexact) == 0 {
		c.inexact = nil
		return nil
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	keys := slices.Collect(maps.Keys(c.inexact))
	c.Mended, c.inexact = len(keys), nil
	tokens, err := c.to.watch(ctx, keys)
	if err != nil {
		return err
	}
	masters, err := c.dialMasters(ctx)
	if err != nil {
		return err
	}
	if err := c.among(masters, keys, func(master *conn, share []key) error {
		return master.dump(share, func(k key, e *command.Entry) error {
			if c.suspects[k] = (suspect{}); len(tokens[k]) > 0 {
				for change := range ingest.ChangesOf(e, tokens[k]) {
					mender.add(change)
				}
			}
			if !mender.full() {
				return nil
			}
			return inTurn(ctx, c.catchUp, mender.flush)
		})
	}); err != nil {
		return err
	}
	return inTurn(ctx, c.catchUp, mender.flush)
}

// watch returns a token for the state of each key that the cluster has.
func (t *Target) watch(ctx context.Context, keys []key) (map[key][]byte, error) {
	var mu sync.Mutex
	tokens := make(map[key][]byte, len(keys))
	return tokens, byShard(ctx, t, keys, key.hash, func(ctx context.Context, shard cluster.HashRange, share []key) error {
		for some := range slices.Chunk(share, dumpedKeys) {
			var commands []command.Args
			for _, k := range some {
				commands = append(commands, k.read("_watch"))
			}
			reply, err := t.call(ctx, shard, false, command.Body(commands...))
			if err != nil {
				return err
			}
			values, err := repliesIn(reply, len(some))
			if err != nil {
				return err
			}
			mu.Lock()
			for i, k := range some {
				tokens[k] = values[i].Text
			}
			mu.Unlock()
		}
		return nil
	})
}

// rehearse is all, but for the keys that a cut-over will mend.
func (c *comparison) rehearse(ctx context.Context) error {
	c.inexact = map[key]digest{}
	return c.all(ctx)
}

// settle returns nil if every key of a source that takes no writes is the same in the cluster.
func (c *comparison) settle(ctx context.Context, mender *sink) error {
	rehearse := c.rehearse
	if c.tracked != nil {
		rehearse = c.rehearseTouched
	}
	if err := rehearse(ctx); err != nil {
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
