package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A key is read from the source, and from the cluster once that has caught up with that moment. If the two differ,
// it may only have been written in between, so it is a suspect until they are found equal.

const (
	// comparedKeys are read before each wait for the cluster.
	comparedKeys = 20_000
	// maxSuspects bounds those that are left after looking again.
	maxSuspects = 200_000
	// A suspect differs once neither side has changed in sureLooks looks.
	sureLooks = 8
	// stalledAfter is how long a follower may make no progress before it is taken for stopped.
	stalledAfter = 20 * time.Second
	// tellEvery lies between two words on a comparison's progress.
	tellEvery = 5 * time.Second
)

// ErrNotFollowing means that the cluster is open.
var ErrNotFollowing = errors.New("the cluster follows nothing")

// Verdict is what a comparison has found.
type Verdict struct {
	// Masters are the addresses of the servers that were compared.
	Masters []string
	// Keys counts those that the source listed. Rough ones were too large to compare by more than type, length and expiry.
	Keys, Rough int
	// Busy ones were written during every look.
	Busy int
	// Mended ones were copied anew by a cut-over.
	Mended int
}

// suspect is how a key was last found, and how often in a row.
type suspect struct {
	theirs, ours digest
	looks        int
}

// comparison is a session with both sides.
type comparison struct {
	Verdict
	from     Source
	to       *Target
	pact     ingest.Pact
	plan     plan
	families []*family
	// partOf has each slot's index in families.
	partOf   [command.RedisSlots]uint16
	suspects map[key]suspect
	// inexact are the keys that a cut-over will mend, as the source had them. If it is nil, they count as any others.
	inexact map[key]digest
	// unseen are keys that wait for their first look.
	unseen []key
	toldAt time.Time

	// tracked, unless it is nil, has each master's changed keys. Copies are the parts' as of its start, and streams all that have been seen.
	tracked []*tracking
	copies  []uint64
	streams map[key]struct{}
}

// Compare checks every key of both sides while a follower runs. Keys that differ are an error.
func Compare(ctx context.Context, from Source, to *Target) (Verdict, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	c, err := newComparison(ctx, from, to)
	if err != nil {
		return Verdict{}, err
	}
	err = c.all(ctx)
	return c.Verdict, err
}

// newComparison makes connections that end with ctx.
func newComparison(ctx context.Context, from Source, to *Target) (c *comparison, err error) {
	c = &comparison{from: from, to: to, suspects: map[key]suspect{}, toldAt: time.Now()}
	if c.pact, c.plan, err = to.planned(ctx); err != nil {
		return nil, err
	} else if c.pact.Stage == ingest.Open || len(c.plan.Parts) == 0 {
		return nil, ErrNotFollowing
	}
	for i, p := range c.plan.Parts {
		for slot, slots := 0, slotSet(p.Slots); slot < command.RedisSlots; slot++ {
			if slots.Has(slot) {
				c.partOf[slot] = uint16(i)
			}
		}
	}
	return c, c.locate(ctx)
}

// frozen reports whether a cut-over has ended the follower's writes.
func (c *comparison) frozen() bool { return c.pact.Stage == ingest.Ending }

// planNow returns the plan, unless the follow is no longer the same.
func (c *comparison) planNow(ctx context.Context) (plan, error) {
	pact, now, err := c.to.planned(ctx)
	if err != nil {
		return now, err
	} else if pact.Job != c.pact.Job || pact.Stage != c.pact.Stage || now.Events != c.plan.Events ||
		!slices.EqualFunc(now.Parts, c.plan.Parts, func(a, b Part) bool { return a.Slots == b.Slots }) {
		return now, errors.New("the follow has ended, or begun afresh")
	}
	c.pact = pact
	return now, nil
}

// locate finds the masters, which must be alone, at rest and the same as before, and catches up with them.
func (c *comparison) locate(ctx context.Context) error {
	now, err := c.planNow(ctx)
	if err != nil {
		return err
	}
	for i, p := range now.Parts {
		f, err := c.from.find(ctx, &p, false)
		if err != nil {
			return err
		} else if err := cmp.Or(f.checkNamed(c.from.Addrs), f.checkAlone(), f.master.checkNoMigration()); err != nil {
			return err
		}
		switch {
		case i == len(c.families):
			c.families, c.Masters = append(c.families, f), append(c.Masters, f.master.addr)
		case f.master.process != c.families[i].master.process:
			return fmt.Errorf("%s has restarted or become a master meanwhile", f.master.addr)
		default:
			c.families[i].close()
			c.families[i] = f
		}
	}
	return c.catchUp(ctx)
}

// catchUp waits until the cluster has all that the source has now.
func (c *comparison) catchUp(ctx context.Context) (err error) {
	for i, f := range c.families {
		if f.master.standing, err = f.master.conn.standing(); err != nil {
			return err
		} else if err := f.master.serves(c.plan.Parts[i].Slots); err != nil {
			return err
		}
	}
	patience := min(stalledAfter, max(c.to.Patience, longestWait))
	for i, moved, offset := 0, time.Now(), int64(0); err == nil; err = pause(ctx, roundPause/2) {
		now, err := c.planNow(ctx)
		if err != nil || c.frozen() {
			return err
		}
		for ; i < len(now.Parts); i++ {
			if p, m := &now.Parts[i], c.families[i].master; !p.Copied {
				return fmt.Errorf("the keys of %s are still being copied", m.addr)
			} else if p.History != m.history || p.Offset < m.mark(now.Events) {
				break
			}
		}
		switch {
		case i == len(now.Parts):
			return nil
		case now.Parts[i].Offset != offset:
			moved, offset = time.Now(), now.Parts[i].Offset
		case time.Since(moved) > patience:
			return fmt.Errorf("the cluster has got nothing from %s for %v: is the follower running?", c.families[i].master.addr, patience)
		}
	}
	return err
}

// atSource gives each master those of some keys that are its own.
func (c *comparison) atSource(keys []key, do func(*conn, []key) error) error {
	var masters []*conn
	for _, f := range c.families {
		masters = append(masters, f.master.conn)
	}
	return c.among(masters, keys, do)
}

// among is atSource over some connections, one for each part.
func (c *comparison) among(masters []*conn, keys []key, do func(*conn, []key) error) error {
	shares := make([][]key, len(masters))
	for _, k := range keys {
		part := c.partOf[k.slot()]
		shares[part] = append(shares[part], k)
	}
	for i, share := range shares {
		slices.SortFunc(share, func(a, b key) int { return int(a.db) - int(b.db) })
		if err := do(masters[i], share); err != nil {
			return err
		}
	}
	return nil
}

// look compares some keys once, and brings the suspects up to date. A first look reads both sides at once.
func (c *comparison) look(ctx context.Context, keys []key, first bool) error {
	var ours map[key]digest
	theirs := make(map[key]digest, len(keys))
	var sides errgroup.Group
	if !first {
		sides.SetLimit(1)
	}
	sides.Go(func() error {
		if err := c.atSource(keys, func(master *conn, share []key) error {
			return master.dump(share, func(k key, e *command.Entry) error {
				theirs[k] = digestOf(e)
				return context.Cause(ctx)
			})
		}); err != nil {
			return err
		}
		return c.catchUp(ctx)
	})
	sides.Go(func() (err error) {
		ours, err = c.to.digests(ctx, keys, digestOf)
		return err
	})
	if err := sides.Wait(); err != nil {
		return err
	}
	for k, d := range theirs {
		delete(c.inexact, k)
		if d.kind == command.StreamEntry && c.streams != nil {
			c.streams[k] = struct{}{}
		}
		switch s := c.suspects[k]; {
		case c.inexact != nil && d.mends(ours[k]):
			c.inexact[k] = d
			delete(c.suspects, k)
		case d.matches(ours[k]) || (d == digest{} && c.isDue(k, ours[k])):
			if delete(c.suspects, k); ours[k].rough {
				c.Rough++
			}
		case s.theirs.matches(d) && s.ours.matches(ours[k]):
			c.suspects[k] = suspect{s.theirs, s.ours, s.looks + 1}
		default:
			c.suspects[k] = suspect{d, ours[k], 1}
		}
	}
	return nil
}

// isDue reports whether a key's lifetime has ended by its master's clock.
func (c *comparison) isDue(k key, d digest) bool {
	return d.expiry > 0 && int64(d.expiry) < c.families[c.partOf[k.slot()]].master.micros/1000
}

// lookAgain looks at the suspects up to so many times.
func (c *comparison) lookAgain(ctx context.Context, times int) error {
	for range times {
		for some := range slices.Chunk(slices.Collect(maps.Keys(c.suspects)), comparedKeys) {
			if err := c.look(ctx, some, false); err != nil {
				return err
			}
		}
	}
	c.Busy = len(c.suspects)
	return nil
}

// differences names the suspects that were the same in so many looks.
func (c *comparison) differences(looks int) error {
	var names []string
	for k, s := range c.suspects {
		if s.looks >= looks {
			names = append(names, k.String())
		}
	}
	if slices.Sort(names); len(names) > 0 {
		return fmt.Errorf("the two sides differ in at least %d keys, such as %v", len(names), names[:min(len(names), 10)])
	}
	return nil
}

// sift leaves only the suspects that are busy.
func (c *comparison) sift(ctx context.Context) error {
	if err := c.lookAgain(ctx, sureLooks); err != nil {
		return err
	} else if err := c.differences(sureLooks); err != nil || len(c.suspects) <= maxSuspects/2 {
		return err
	}
	return fmt.Errorf("%d keys change too often to be compared", len(c.suspects))
}

// queue has some keys looked at, as soon as at least so many wait.
func (c *comparison) queue(ctx context.Context, keys []key, atLeast int) error {
	if c.unseen = append(c.unseen, keys...); len(c.unseen) < atLeast {
		return nil
	}
	unseen := c.unseen
	c.unseen = nil
	for some := range slices.Chunk(unseen, 2*comparedKeys) {
		err := c.look(ctx, some, true)
		if time.Since(c.toldAt) > tellEvery {
			c.toldAt = time.Now()
			c.to.tellf("Compared %d keys.", c.Keys)
		}
		if err == nil && len(c.suspects) >= maxSuspects {
			err = c.sift(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// all compares the source's keys, and those that only the cluster has.
func (c *comparison) all(ctx context.Context) error {
	c.Verdict = Verdict{Masters: c.Masters}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var search errgroup.Group
	extras := make(chan key, comparedKeys)
	search.Go(func() error {
		defer close(extras)
		return c.findExtras(ctx, extras)
	})
	for _, f := range c.families {
		if err := f.master.scan(func(keys []key) error {
			c.Keys += len(keys)
			touched, err := c.takeTouched(ctx, touchedPerLook)
			if err != nil {
				return err
			}
			return c.queue(ctx, append(keys, touched...), comparedKeys)
		}); err != nil {
			return err
		}
	}
	for k := range extras {
		if err := c.queue(ctx, []key{k}, comparedKeys); err != nil {
			return err
		}
	}
	if err := search.Wait(); err != nil {
		return err
	} else if err := c.queue(ctx, nil, 1); err != nil {
		return err
	}
	return c.sift(ctx)
}

// dialMasters returns a new connection for each part. They end with ctx.
func (c *comparison) dialMasters(ctx context.Context) (masters []*conn, err error) {
	for _, addr := range c.Masters {
		master, err := c.from.dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		masters = append(masters, master)
	}
	return masters, nil
}

// findExtras sends the cluster's keys that the source lacks. It has connections of its own, which end with ctx.
func (c *comparison) findExtras(ctx context.Context, extras chan<- key) error {
	masters, err := c.dialMasters(ctx)
	if err != nil {
		return err
	}
	return c.to.scan(ctx, func(keys []key) error {
		var found []key
		err := c.among(masters, keys, func(master *conn, share []key) error {
			return master.askEach(share, []string{"EXISTS"}, func(k key, replies []resp.Value) error {
				if replies[0].Int == 0 {
					found = append(found, k)
				}
				return nil
			})
		})
		for len(found) > 0 && err == nil {
			select {
			case extras <- found[0]:
				found = found[1:]
			case <-time.After(watchPause): // or a server might close an idle connection
				err = cmp.Or(atOnce(masters, func(master *conn) error { _, err := master.do("PING"); return err })...)
			}
		}
		return err
	})
}

// scan visits the cluster's keys, a page at a time.
func (t *Target) scan(ctx context.Context, visit func([]key) error) error {
	census, err := t.keyspace(ctx, 0).Census(false)
	for db := range command.DB(command.Databases) {
		for cursor, more := uint64(0), census[db].Keys > 0; more && err == nil; more = cursor != 0 {
			var names command.Args
			cursor, names, err = t.keyspace(ctx, db).Scan(command.Words(strconv.FormatUint(cursor, 10), "count", strconv.Itoa(2*pipelineKeys)))
			keys := make([]key, len(names))
			for i, name := range names {
				keys[i] = key{db, string(name)}
			}
			if err == nil {
				err = visit(keys)
			}
		}
	}
	return err
}
