package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A move out compares every key while writes go on, and once they have stopped only those that may have changed since.
// The feed names those. A key that was found equal, and that no later segment names, can differ only if the server
// has lost it, and a server that has evicted a key or restarted since is refused.

// ErrDiffers means that a server has not the keys of the cluster.
var ErrDiffers = errors.New("the server differs from the cluster")

// Proof compares a server with the cluster that is exported to it.
type Proof struct {
	// Keys counts those that the server has listed. Rough ones were too large to compare by more than type, length and expiry.
	Keys, Rough int

	out     *Outflow
	cluster *Target
	// server is a connection of its own. It lasts only as long as the server's process, whose count of evicted keys was evicted at first.
	server  *conn
	process string
	evicted int64
	// Every key but the suspects was found equal when the server had the feed up to since, or further.
	since    outPosition
	suspects map[key]struct{}
	toldAt   time.Time
}

// Prove follows Connect, and comes before the cluster's writes stop. It tries what the rest of the cut-over needs of the server, and changes nothing.
// Its result serves Finish, until the context ends.
func (o *Outflow) Prove(ctx context.Context, from *Target) (p *Proof, err error) {
	p = &Proof{out: o, cluster: from, suspects: map[key]struct{}{}, toldAt: time.Now()}
	p.server, err = o.To.dial(ctx, o.To.Addrs[0])
	if err != nil {
		return nil, err
	}
	standing, err := p.server.standing()
	if err != nil {
		return nil, err
	}
	p.process = standing.process
	p.evicted, err = p.server.evicted()
	if err != nil || o.at.ComparedIn == p.process {
		return p, err
	}
	if _, err := p.server.do("EVAL", tryBringBack, "1", o.key, flagOf(o.at.TimedFields)); err != nil {
		return nil, fmt.Errorf("the cut-over could not set the lifetimes: %w", err)
	}
	retirement, _, err := from.Retirement(ctx)
	if err != nil || retirement != 0 || o.at.Segment == 0 { // Finish then compares every key
		return p, err
	}
	began := time.Now()
	p.since = o.at
	if err := p.all(ctx); err != nil {
		return nil, err
	}
	return p, p.narrow(ctx, time.Since(began))
}

// narrow compares what has changed during the last pass, again and again, until that is little or gets no less.
func (p *Proof) narrow(ctx context.Context, took time.Duration) error {
	for before := -1; took > shortPass || (before < 0 && len(p.suspects) > 0); {
		next, err := p.awaitServer(ctx)
		if err != nil {
			return err
		}
		changed, err := p.changedBefore(ctx, &next)
		if err != nil {
			return err
		}
		maps.DeleteFunc(p.suspects, func(k key, _ struct{}) bool { return has(changed, k) })
		if err := p.differences(ctx); err != nil {
			return err
		}
		began := time.Now()
		p.since = next
		if err := p.look(ctx, slices.Collect(maps.Keys(changed))); err != nil {
			return err
		}
		took = time.Since(began)
		if before >= 0 && len(changed) >= before*9/10 && took > shortPass {
			p.cluster.tellf("The cluster changes %d keys between two passes. Its writes will stop for the %.1f s that it takes to compare them.", len(changed), took.Seconds())
			return nil
		}
		before = len(changed)
	}
	return nil
}

func has(keys map[key]struct{}, k key) bool {
	_, found := keys[k]
	return found
}

// awaitServer returns the server's position once that has every write that was acknowledged before the call.
func (p *Proof) awaitServer(ctx context.Context) (outPosition, error) {
	now, err := backup.ReadClock(ctx, p.cluster, p.out.Options)
	for began := time.Now(); err == nil; err = pause(ctx, retryPause) {
		var at outPosition
		at, _, err = p.server.exportAt(p.out.key)
		switch {
		case err != nil:
			return at, err
		case at.Segment != 0 && p.passes(ctx, &at, now):
			return at, nil
		case time.Since(began) > stalledAfter:
			return at, errors.New("the keys cannot be compared, since the server does not catch up: is `spotkv export --follow` running?")
		}
	}
	return outPosition{}, err
}

// passes reports whether a position is known to have every write up to a moment. Only its last segment has a date for each cell.
func (p *Proof) passes(ctx context.Context, at *outPosition, t clock.Time) bool {
	if passed := at.Through > t.By(at.Leads).Latest(); passed || len(t.Cells) == 1 {
		return passed
	}
	last, err := feed.At(p.out.From, at.Segment-1).ReadHeader(ctx)
	return err == nil && last.Passes(t)
}

var errUnnamed = errors.New("the server has been loaded anew, so it is not known which keys have changed since they were compared")

// changedBefore returns the keys that the feed names from the proof's position up to a later one.
func (p *Proof) changedBefore(ctx context.Context, to *outPosition) (map[key]struct{}, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	from, end := p.since.Bookmark, to.Segment
	from.Base = "" // to name a key too many does no harm
	if from.Segment == 0 || end < from.Segment || to.Load != p.since.Load {
		return nil, errUnnamed
	}
	changed := map[key]struct{}{}
	note := func(r *change.Record) error {
		if entry := (command.Entry{Kind: command.EntryKind(r.Type)}); entry.IsKey() {
			changed[key{command.DB(r.DB), string(r.Key)}] = struct{}{}
		}
		if r.Kind == change.Renamed && len(r.Body) > 0 {
			changed[key{command.DB(r.Body[0]), string(r.Body[1:])}] = struct{}{}
		}
		return nil
	}
	segments, failure := backup.FeedReading{Place: p.out.From, From: from, Written: end - 1, Options: p.out.Options}.Start(ctx)
	for range end - from.Segment {
		segment, more := <-segments
		if !more {
			return nil, failure()
		}
		for _, step := range segment.Steps {
			if err := segment.EachRecord(step, note); err != nil {
				return nil, err
			}
		}
	}
	return changed, nil
}

// all compares the server's keys, and those that only the cluster has.
func (p *Proof) all(ctx context.Context) error {
	var waiting []key
	queue := func(keys []key, atLeast int) error {
		waiting = append(waiting, keys...)
		if len(waiting) < atLeast {
			return nil
		}
		if time.Since(p.toldAt) > tellEvery {
			p.toldAt = time.Now()
			p.cluster.tellf("Compared %d keys.", p.Keys)
		}
		defer func() { waiting = nil }()
		return p.look(ctx, waiting)
	}
	p.Keys, p.Rough = 0, 0
	err := p.server.scan(func(keys []key) error {
		keys = slices.DeleteFunc(keys, func(k key) bool { return k == key{0, p.out.key} })
		p.Keys += len(keys)
		return queue(keys, comparedKeys)
	})
	if err != nil {
		return err
	}
	err = p.cluster.scan(ctx, func(keys []key) error {
		var absent []key
		err := p.server.askEach(keys, []string{"EXISTS"}, func(k key, replies []resp.Value) error {
			if replies[0].Int == 0 {
				absent = append(absent, k)
			}
			return nil
		})
		return cmp.Or(err, queue(absent, comparedKeys))
	})
	if err != nil {
		return err
	}
	return queue(nil, 0)
}

// look compares some keys once, and brings the suspects up to date.
func (p *Proof) look(ctx context.Context, keys []key) error {
	slices.SortFunc(keys, func(a, b key) int { return int(a.db) - int(b.db) })
	for some := range slices.Chunk(keys, comparedKeys) {
		if err := p.lookAtSome(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

// aboutToEnd is how soon a lifetime may end for its key or field to be left out of a look. Either side may remove it meanwhile.
const aboutToEnd = 10 * time.Second

func (p *Proof) lookAtSome(ctx context.Context, keys []key) error {
	now, err := backup.ReadClock(ctx, p.cluster, p.out.Options)
	if err != nil {
		return err
	}
	serverNow, err := p.server.date()
	if err != nil {
		return err
	}
	due := max(serverNow, now.By(p.since.Leads).Latest()).Add(aboutToEnd)
	theirs := make(map[key]digest, len(keys))
	err = p.server.dump(keys, func(k key, e *command.Entry) error {
		bringBackEntry(e)
		theirs[k] = digestOf(withoutDueFields(e, due))
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	// The export has given the server its dates by other leads.
	step := func(hash uint64) cluster.Millis {
		return now.Leads().StepTo(p.since.Leads, p.cluster.Spec().RootAt(hash))
	}
	ours, err := p.cluster.digests(ctx, keys, func(e *command.Entry) digest {
		e.Redate(step(e.Hash()))
		if putsOff(e) && isPutOff(e.Expiry) {
			e.Expiry = putOffBy + putOffBelow
		}
		return digestOf(withoutDueFields(e, due))
	})
	if err != nil {
		return err
	}
	for k, d := range theirs {
		own := ours[k]
		if own.rough && own.expiry != 0 {
			own.expiry += float64(step(k.hash()))
		}
		if own.rough && own.kind == command.HashEntry && p.since.TimedFields { // it counts the fields that are due
			own.length = d.length
		}
		p.judge(k, d, own, due)
	}
	return nil
}

// withoutDueFields leaves out the fields whose lifetimes end before a date. The feed does not say when the cluster has removed them.
func withoutDueFields(e *command.Entry, due cluster.Millis) *command.Entry {
	if e.Kind != command.TimedHashEntry {
		return e
	}
	rest := *e
	rest.Values = nil
	for field := range slices.Chunk(e.Values, e.Kind.Stride()) {
		if end := command.ValueTime(field[2]); end == 0 || end >= due {
			rest.Values = append(rest.Values, field...)
		}
	}
	return &rest
}

// judge takes a key as the two sides have it. Either may have removed one whose lifetime ends before a date.
func (p *Proof) judge(k key, theirs, ours digest, due cluster.Millis) {
	isGone := func(d digest) bool { return d == digest{} || (d.expiry > 0 && d.expiry < float64(due)) }
	if !theirs.matches(ours) && (!isGone(theirs) || !isGone(ours)) {
		p.suspects[k] = struct{}{}
		return
	}
	delete(p.suspects, k)
	if ours.rough {
		p.Rough++
	}
}

// differences names the suspects that differ in one more look. A lifetime may have ended during the last.
func (p *Proof) differences(ctx context.Context) error {
	if err := p.look(ctx, slices.Collect(maps.Keys(p.suspects))); err != nil {
		return err
	}
	var names []string
	for k := range p.suspects {
		names = append(names, k.String())
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("%w in at least %d keys, such as %v", ErrDiffers, len(names), names[:min(len(names), 10)])
}

// complete returns nil if a server that has the whole feed has every key as the cluster has it.
func (p *Proof) complete(ctx context.Context) error {
	changed, err := p.changedBefore(ctx, &p.out.at)
	p.since = p.out.at
	switch {
	case errors.Is(err, errUnnamed), errors.Is(err, feed.ErrPruned):
		clear(p.suspects)
		err = p.all(ctx)
	case err == nil:
		maps.Copy(changed, p.suspects)
		err = p.look(ctx, slices.Collect(maps.Keys(changed)))
	}
	if err != nil {
		return err
	}
	return p.differences(ctx)
}

// checkUnevicted fails if the server has dropped a key for lack of memory, or has restarted, since the proof began.
func (p *Proof) checkUnevicted() error {
	evicted, err := p.server.evicted()
	if err == nil && evicted != p.evicted {
		return fmt.Errorf("%w: it has evicted keys during the cut-over, so give it more memory", ErrDiffers)
	}
	return err
}
