package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A cut-over compares every key while writes go on, and once they have stopped only those that may have changed since.
// It learns which from each master's tracking of keys for caches (CLIENT TRACKING BCAST). That rests neither on the stream
// nor on the events, which are what the comparison checks. journal/short-cut-over.md has the argument.

const (
	// shortPass is how long a pass over the changed keys may take for the next to be made with writes stopped.
	shortPass = 500 * time.Millisecond
	// touchedPerLook bytes of changed keys are compared even in the middle of the first pass.
	touchedPerLook = maxChangedBytes / 8
)

var errUntracked = errors.New("it is no longer known which keys have changed since they were compared")

// tracking is one master's word on which of its keys have changed. The keys have no database, since it does not name that.
type tracking struct {
	*subscription
	// swaps is its count of SWAPDB, which changes keys without a word.
	swaps string
	// paddings has the keys of BITFIELD commands that may have failed.
	paddings *paddings
	// ended is closed once failure is set.
	ended   chan struct{}
	failure error
}

// track has every master name the keys that change from now on, until the context ends. It does without if one refuses that.
func (c *comparison) track(ctx context.Context) error {
	conns, err := c.dialMasters(ctx)
	if err != nil {
		return err
	}
	var all []*tracking
	for _, conn := range conns {
		t, err := startTracking(conn)
		if err == nil {
			t.paddings, err = c.watchPaddings(ctx, t)
		}
		if err != nil && !errors.Is(err, errLink) {
			c.to.tellf("Writes will stop for as long as it takes to compare every key, since %s does not tell which of them change: %v", conn.addr, err)
			return nil
		}
		if err != nil {
			return err
		}
		all = append(all, t)
	}
	c.tracked, c.streams = all, map[key]struct{}{}
	// What the follower has yet to apply was written before the tracking began.
	if err := c.catchUp(ctx); err != nil {
		return err
	}
	now, err := c.planNow(ctx)
	c.copies = copiesIn(&now)
	return err
}

func copiesIn(p *plan) (copies []uint64) {
	for i := range p.Parts {
		copies = append(copies, p.Parts[i].Copy)
	}
	return copies
}

func startTracking(c *conn) (*tracking, error) {
	swaps, err := c.calls("swapdb")
	if err != nil {
		return nil, err
	}
	id, err := c.do("CLIENT", "ID")
	if err == nil {
		_, err = c.do("CLIENT", "TRACKING", "ON", "REDIRECT", strconv.FormatInt(id.Int, 10), "BCAST")
	}
	if err == nil {
		_, err = c.do("SUBSCRIBE", "__redis__:invalidate")
	}
	if err != nil {
		return nil, err
	}
	t := &tracking{subscription: newSubscription(c), swaps: swaps, ended: make(chan struct{})}
	c.patient = true
	go func() {
		defer close(t.ended)
		t.failure = t.listen()
	}()
	return t, nil
}

// calls returns how often the server has run a command, in its own words. That is empty for never.
func (c *conn) calls(name string) (string, error) {
	stats, err := c.info("commandstats")
	calls, _, _ := strings.Cut(stats["cmdstat_"+name], ",")
	return calls, err
}

func (t *tracking) listen() error {
	for {
		v, err := t.receive()
		switch {
		case err != nil:
			return err
		case len(v.Items) != 3:
			t.notePong()
			continue
		case v.Items[2].Kind == resp.Nil:
			return fmt.Errorf("%s has been flushed", t.addr)
		}
		for _, name := range v.Items[2].Items {
			if !t.note(key{name: string(name.Text)}) {
				return fmt.Errorf("the keys of %s change faster than they can be compared", t.addr)
			}
		}
	}
}

// confirm returns nil once all keys that were changed before have been noted. It may use the master's own connection.
func (t *tracking) confirm(ctx context.Context, master *conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-t.ended:
			cancel()
		case <-ctx.Done():
		}
	}()
	// A master names the keys at the end of a turn of its loop, which may be after its answer to the first ping.
	err := inTurn(ctx, t.catchUp, t.catchUp)
	select {
	case <-t.ended:
		return t.failure
	default:
	}
	if err != nil {
		return err
	}
	swaps, err := master.calls("swapdb")
	if err == nil && swaps != t.swaps {
		err = fmt.Errorf("%s has swapped databases, or reset its statistics", t.addr)
	}
	if err != nil {
		return err
	}
	return t.paddings.confirm(ctx, master)
}

// confirmTracked fails unless the tracking has every key that has changed on either side.
// The follower changes only keys that the source has, unless it copies them all anew.
func (c *comparison) confirmTracked(ctx context.Context) error {
	for i, t := range c.tracked {
		if err := t.confirm(ctx, c.families[i].master.conn); err != nil {
			return fmt.Errorf("%w: %w", errUntracked, err)
		}
	}
	now, err := c.planNow(ctx)
	if err == nil && !slices.Equal(copiesIn(&now), c.copies) {
		err = fmt.Errorf("%w: the follower has copied them anew", errUntracked)
	}
	return err
}

// takeTouched returns the keys that each master has named, if they count at least some bytes, in every database that either side uses.
// The cluster then has those changes, so a key that is found equal stays so until it is named again.
func (c *comparison) takeTouched(ctx context.Context, atLeast int) (keys []key, err error) {
	var names []key
	for _, t := range c.tracked {
		names = append(names, t.take(atLeast)...)
	}
	if len(names) == 0 {
		return nil, nil
	}
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	databases, err := c.databasesInUse(ctx)
	for db := range databases {
		for _, k := range names {
			keys = append(keys, key{db, k.name})
		}
	}
	return keys, err
}

func (c *comparison) databasesInUse(ctx context.Context) (map[command.DB]bool, error) {
	used := map[command.DB]bool{}
	for _, f := range c.families {
		databases, err := f.master.databases()
		if err != nil {
			return nil, err
		}
		for _, db := range databases {
			used[db] = true
		}
	}
	census, err := c.to.keyspace(ctx, 0).Census(false)
	for db := range command.DB(command.Databases) {
		if census[db].Keys > 0 {
			used[db] = true
		}
	}
	return used, err
}

// lookAtTouched compares the keys that have changed since the last call, with some others, and returns how many those were.
func (c *comparison) lookAtTouched(ctx context.Context, others ...[]key) (int, error) {
	if err := c.confirmTracked(ctx); err != nil {
		return 0, err
	}
	touched, err := c.takeTouched(ctx, 0)
	if err != nil {
		return 0, err
	}
	keys := map[key]struct{}{}
	for _, k := range slices.Concat(append(others, touched)...) {
		keys[k] = struct{}{}
	}
	if err := c.queue(ctx, slices.Collect(maps.Keys(keys)), 1); err != nil {
		return 0, err
	}
	return len(keys), nil
}

// narrow follows a rehearsal. It compares what has changed meanwhile, again and again, until that is little or gets no less.
func (c *comparison) narrow(ctx context.Context) error {
	if c.tracked == nil {
		return nil
	}
	if err := c.settleLargeKeys(ctx); err != nil {
		return err
	}
	for before := -1; ; {
		began := time.Now()
		n, err := c.lookAtTouched(ctx, slices.Collect(maps.Keys(c.suspects)))
		took := time.Since(began)
		switch {
		case err != nil || took < shortPass:
			return err
		case before >= 0 && n >= before:
			c.to.tellf("The source changes %d keys in the %.1f s that it takes to compare them, so its writes will stop for about as long.", n, took.Seconds())
			return nil
		}
		before = n
	}
}

// settleLargeKeys compares those in pages. One that is written meanwhile may seem to differ, or not to, and is looked at again anyway.
func (c *comparison) settleLargeKeys(ctx context.Context) error {
	for k, d := range c.inexact {
		if d.kind == command.StreamEntry || d.kind == command.StringEntry {
			continue
		}
		same, err := c.compareMembers(ctx, k)
		if _, refused := errors.AsType[resp.Error](err); err != nil && !refused {
			return err
		}
		if same {
			delete(c.inexact, k)
		}
	}
	return nil
}

// rehearseTouched has the result of a rehearsal of a source that takes no writes. A master does not name a stream when only its groups change.
func (c *comparison) rehearseTouched(ctx context.Context) error {
	_, err := c.lookAtTouched(ctx, slices.Collect(maps.Keys(c.suspects)), slices.Collect(maps.Keys(c.inexact)), slices.Collect(maps.Keys(c.streams)))
	if err != nil {
		return err
	}
	return c.sift(ctx)
}
