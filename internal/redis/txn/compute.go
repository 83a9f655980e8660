package txn

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Commands that need keys of several shards run at the home, on an image of the rows that they touch.
// Nobody knows those in advance, so they run again and again until they find no gap in it.

const (
	// An image of over slowImageBytes takes so long to move and to run on, that the shards are asked for imagePatience.
	slowImageBytes = 256 << 10
	imagePatience  = 2 * time.Second
	// A script that fails without a key that it has not declared finds one a round. After every
	// guessEvery such rounds, a shard is asked for all keys whose names start as those did.
	guessEvery = 4
	// maxRounds bounds the rounds that fetch keys. The others end with the image's size, or with the hold.
	maxRounds = 128
	// Commands that miss rows for bareRounds take their small collections in turn, which are known not to fit together.
	// They would only hold their keys until they timed out.
	bareRounds = 16
	// clockLag is how long an attempt keeps its locks for a shard whose clock is behind another's.
	clockLag = 250 * time.Millisecond
)

var errRounds = command.Errorf("a script on keys of several shards exceeds the limit of %d fetches in turn: declare its keys in KEYS, or give them one {tag}", maxRounds)

// guesses predicts, for each tag of a shard, which of its keys a script will go on to use.
type guesses map[uint64]*guess

type guess struct {
	// prefix is what the rows of the keys that it has missed in one tag start with. Asked is how long that was when it was last tried.
	prefix        []byte
	misses, asked int
}

// next takes in a round's first missing key, and returns a prefix to try, or nil.
func (all *guesses) next(key *command.Gap) []byte {
	if *all == nil {
		*all = guesses{}
	}
	g := (*all)[key.Hash()]
	if g == nil {
		g = &guess{prefix: key.Lo}
		(*all)[key.Hash()] = g
	}
	for !bytes.HasPrefix(key.Lo, g.prefix) {
		g.prefix = g.prefix[:len(g.prefix)-1]
	}
	if g.misses++; g.misses%guessEvery != 0 || g.asked == len(g.prefix) {
		return nil
	}
	g.asked = len(g.prefix)
	return g.prefix
}

// fetch returns a call that adds some keys to the image, after what a share has already.
func (a *attempt) fetch(p *part, share command.Share, keys [][]byte, guess []byte, alone bool) ask {
	share.Fetch(keys, guess, a.bare)
	return a.visit(p, &share, alone, func(replies [][]byte) { a.addToImage(replies[0]) })
}

func (a *attempt) addToImage(reply []byte) {
	switch v, err := command.Reply(reply); {
	case errors.Is(err, command.ErrComputedSize): // by this shard's rows alone
		a.overflowed()
	case err != nil:
		a.failedWhole(reply, false)
	case v.Kind == resp.Nil:
		a.changed()
	case a.roomFor(len(a.image) + len(v.Text)):
		if a.image = append(a.image, v.Text...); len(a.image)+a.plan.all.Size() > command.MaxComputedBytes {
			a.image = command.CompactImage(a.image)
		}
		if len(a.image)+a.plan.all.Size() > command.MaxComputedBytes {
			a.overflowed()
		}
	}
}

// overflowed ends an attempt whose image is past the limit. That counts only for rows that the commands have wanted.
func (a *attempt) overflowed() {
	keys := 0
	for _, p := range a.plan.parts {
		keys += len(p.keys)
	}
	if a.end(); a.frugal || !command.MayGuess(keys) {
		a.declinedWith(command.ErrComputedSize)
		return
	}
	a.frugal, a.bare = true, !a.computing
	a.retry(nil)
}

// compute runs the commands, after so many earlier rounds.
func (a *attempt) compute(rounds int) {
	if err := a.obstacle(); err != nil {
		a.end()
		a.fail(err)
		return
	}
	if len(a.image) > command.MaxComputedBytes/2 { // the home must know how much room is left
		a.image = command.CompactImage(a.image)
	}
	if !a.computing && a.items[0].strayed {
		a.image = command.EndDeclared(a.image)
	}
	a.computing = true
	var c command.Computed
	home := a.plan.parts[0]
	q := a.read(home, a.plan.all.ComputeBody(a.items[0].Proto, a.write, a.image, rounds, a.frugal, a.items[0].strayed), func(reply []byte) {
		var err error
		if c, err = a.plan.all.Computed(reply); err != nil {
			if _, isReply := errors.AsType[resp.Error](err); !isReply {
				reply = resp.AppendError(nil, command.Errorf("%v", err))
			}
			a.failedWhole(reply, false)
		}
	})
	q.AtLeader = true
	asks := []ask{q}
	if a.locking && len(a.image) > slowImageBytes && a.patience < imagePatience {
		a.patience = imagePatience
		asks = append(asks, a.prepare(home, nil, false, func([]byte) {}))
	}
	a.round(asks, func() {
		if slices.ContainsFunc(c.Gaps, func(g command.Gap) bool { return g.IsKey() }) {
			a.keyRounds++
		}
		switch {
		case len(c.Gaps) == 0 && a.watchesExpire(&c):
			a.changed()
		case len(c.Gaps) == 0 && a.locking && c.Expired > c.Earliest:
			a.awaitExpiry(&c, a.plan.parts, a.stream.c.mono()+clockLag)
		case len(c.Gaps) == 0:
			a.stage(&c)
		case a.keyRounds > maxRounds:
			a.end()
			a.declinedWith(errRounds)
		case a.bare && rounds >= bareRounds:
			a.end()
			a.declinedWith(command.ErrComputedSize)
		case a.roomFor(len(a.image) + bytesOf(c.Gaps)):
			a.round(a.fill(c.Gaps), func() { a.compute(rounds + 1) })
		}
	})
}

// watchesExpire reports whether a watched key, or one of its fields, may have expired by the time that the commands relied on.
// Each was checked in its shard's first call, and the commands run at the latest time of any call.
func (a *attempt) watchesExpire(c *command.Computed) bool {
	return slices.ContainsFunc(a.plan.parts, func(p *part) bool {
		return len(p.share.Watches) > 0 && a.visits[p.index].versions.ExpireBy(a.timeIn(p, c, c.Expired))
	})
}

// timeIn returns a time of the commands on the scale of a part's shard.
func (a *attempt) timeIn(p *part, c *command.Computed, t cluster.Millis) cluster.Millis {
	return c.Shifts.At(a.stream.c.backend.Map().Span(p.shard).Lo, t)
}

// bytesOf returns about how much some gaps will add to an image, as far as that is known.
func bytesOf(gaps []command.Gap) (n int) {
	for _, g := range gaps {
		n += g.Bytes
	}
	return n
}

// fill returns the calls that fill gaps in the image. A key that was not declared may add a part.
func (a *attempt) fill(gaps []command.Gap) (asks []ask) {
	owners := a.stream.c.backend.Map()
	for i := range gaps {
		if gaps[i].IsKey() {
			a.plan.partOf(owners, gaps[i].Hash())
		}
	}
	a.visits = append(a.visits, make([]visit, len(a.plan.parts)-len(a.visits))...)
	keys, pages := make([][][]byte, len(a.visits)), make([]*command.Page, len(a.visits))
	prefixes := make([][]byte, len(a.visits))
	for i := range gaps {
		g := &gaps[i]
		at := a.plan.byShard[owners.ShardOf(g.Hash())].index
		if g.IsKey() {
			if keys[at] == nil {
				prefixes[at] = a.visits[at].guesses.next(g)
			}
			keys[at] = append(keys[at], slices.Clone(g.Lo))
			continue
		}
		if pages[at] == nil {
			pages[at] = &command.Page{}
		}
		pages[at].Add(g)
	}
	for i, p := range a.plan.parts {
		if keys[i] != nil {
			p.keys = append(p.keys, keys[i]...) // so that a later attempt waits its turn for them
			asks = append(asks, a.fetch(p, command.Share{}, keys[i], prefixes[i], false))
		}
		if pages[i] != nil {
			q := a.read(p, pages[i].Body(a.visits[i].versions), func(reply []byte) { a.addToImage(reply) })
			q.AtLeader = true
			asks = append(asks, q)
		}
	}
	return asks
}

// awaitExpiry stages once some shards have logged the latest expiry that the commands relied on. Until then the key's
// own shard could bring it back. A new attempt would not do: it would meet the next expiry in the same way.
func (a *attempt) awaitExpiry(c *command.Computed, parts []*part, until time.Duration) {
	var asks []ask
	var behind []*part
	for _, p := range parts {
		q := a.read(p, command.CheckBody(nil, a.timeIn(p, c, c.Expired), 0), func(reply []byte) {
			if v, _ := command.Reply(reply); v.Int != 1 {
				behind = append(behind, p)
			}
		})
		q.AtLeader = true
		asks = append(asks, q)
	}
	a.round(asks, func() {
		switch {
		case behind == nil:
			a.stage(c)
		case a.stream.c.mono() < until:
			a.awaitExpiry(c, behind, until)
		default:
			a.changed()
		}
	})
}

// stage sends each shard its changes, and concludes.
func (a *attempt) stage(c *command.Computed) {
	var asks []ask
	for _, changes := range c.Changes {
		var share command.Share
		share.Stage(changes.Changes, c.Shifts.Told(changes.Hash, c.Told))
		p := a.plan.byShard[a.stream.c.backend.Map().ShardOf(changes.Hash)]
		asks = append(asks, a.visit(p, &share, false, func(replies [][]byte) {
			if _, err := command.Reply(replies[0]); err != nil {
				a.failedWhole(replies[0], false)
			}
		}))
	}
	a.round(asks, func() { a.conclude(c.Replies, c) })
}
