package follow

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// An Outflow keeps its position in a key of the server, and changes that in the same MULTI as the keys. So each change applies once,
// whatever is killed, and also if the server goes back to an older state. WATCH on that key lets only the latest run write.

// outBatchBytes of commands make a MULTI, unless one request has more.
const outBatchBytes = 1 << 20

var (
	// ErrReplaced ends a run once a later one has begun.
	ErrReplaced = errors.New("another export has taken over")
	// ErrNoExport means that a server has no position of this feed.
	ErrNoExport = errors.New("no export of this cluster to that server is under way")
)

// outPosition is how far a server has followed a feed.
type outPosition struct {
	// Run is drawn by each run.
	Run uint64 `json:"run"`
	// The Bookmark's Segment is zero until a base has been loaded whole. The server has that one's first Steps.
	backup.Bookmark
	Steps int `json:"steps"`
	// Evicted is the server's count of evicted keys from before that base.
	Evicted     int64 `json:"evicted"`
	TimedFields bool  `json:"timed_fields"`
	// Ended means that the server has all that the cluster took before it was retired.
	Ended bool `json:"ended"`
	// Load is drawn for each base.
	Load uint64 `json:"load,omitempty"`
	// ComparedIn is the server's process in which every key has then been found equal. Some may have their true lifetimes already.
	ComparedIn string `json:"compared_in,omitempty"`
}

// Outflow keeps a Redis or Valkey server equal to a cluster, from the place of that cluster's feed.
type Outflow struct {
	From backup.Storage
	To   Source
	// Options are for reading the place. They must have a Tell.
	Options backup.Options

	id     change.FeedID
	server *conn
	// key is the position's, and stored what this run last saw there.
	key, stored string
	at          outPosition
	batch       outBatch
	through     atomic.Int64
	leads       atomic.Pointer[clock.Leads]
}

// Through returns the date before which the server has every acknowledged write, or zero while a base loads. Any goroutine may call it.
func (o *Outflow) Through() cluster.Millis { return cluster.Millis(o.through.Load()) }

// Lag returns how far the server is behind a segment of the feed.
func (o *Outflow) Lag(last *feed.Header) time.Duration {
	return max(last.By(o.leads.Load()).Through.Sub(o.Through()), 0)
}

// CheckServer fails unless a server is of a kind that can take an export. It reports whether that has any key.
func (s *Source) CheckServer(ctx context.Context) (hasKeys bool, err error) {
	c, err := s.dial(ctx, s.Addrs[0])
	if err != nil {
		return false, err
	}
	defer c.close()
	found, err := c.standing()
	if err == nil && (found.clustered || !found.master) {
		err = fmt.Errorf("%s is a replica, or part of a Redis cluster: name a master that has all slots to itself", c.addr)
	}
	if err != nil {
		return false, err
	}
	databases, err := c.info("keyspace")
	return len(databases) > 0, err
}

// Connect reads the server's position, and writes nothing. The connection ends with the context.
// It fails with ErrNoExport if there is none, and Run may then begin one.
func (o *Outflow) Connect(ctx context.Context) error {
	err := backup.Patiently(ctx, o.Options, func() (err error) {
		_, o.id, err = feed.Identify(ctx, o.From)
		o.key = fmt.Sprintf("spotkv-export:%016x", uint64(o.id))
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", o.From, err)
	}
	o.server, err = o.To.dial(ctx, o.To.Addrs[0])
	if err != nil {
		return err
	}
	return o.load()
}

func (o *Outflow) load() (err error) {
	o.at, o.stored, err = o.server.exportAt(o.key)
	o.publish()
	return err
}

// exportAt returns the position in a key, and its text.
func (c *conn) exportAt(name string) (at outPosition, text string, err error) {
	if _, err := c.do("SELECT", "0"); err != nil {
		return at, "", err
	}
	v, err := c.do("GET", name)
	if err != nil {
		return at, "", err
	}
	if len(v.Text) == 0 {
		return at, "", ErrNoExport
	}
	if err := json.Unmarshal(v.Text, &at); err != nil {
		return at, "", fmt.Errorf("the key %s is not as an export has left it: %w", name, err)
	}
	return at, string(v.Text), nil
}

// publish shows the position to other goroutines.
func (o *Outflow) publish() {
	o.through.Store(int64(o.at.Through))
	o.leads.Store(o.at.Leads)
}

// Run follows Connect. It takes over from any earlier run, and returns nil once the server has the feed up to a planned end.
func (o *Outflow) Run(ctx context.Context) error {
	noting, stopNoting := context.WithCancel(ctx)
	var noter sync.WaitGroup
	noter.Go(func() { keepNotingFollowed(noting, o.From, o.Options.Tell) })
	defer noter.Wait()
	defer stopNoting()

	err := o.takeOver(ctx)
	if err == nil && o.at.Ended && o.at.ComparedIn == "" { // the run that reached the end may not have looked at the clocks lately
		err = o.checkClocks(ctx)
	}
	if errors.Is(err, errNeedsBase) {
		err = o.loadNextBase(ctx, err)
	}
	for err == nil && !o.at.Ended {
		err = o.applySegments(ctx)
		if errors.Is(err, errNeedsBase) {
			err = o.loadNextBase(ctx, err)
		}
	}
	return err
}

func (o *Outflow) takeOver(ctx context.Context) error {
	for {
		err := o.load()
		if errors.Is(err, ErrNoExport) {
			var hasKeys bool
			hasKeys, err = o.To.CheckServer(ctx)
			if hasKeys {
				err = fmt.Errorf("%s holds keys, and an export needs an empty server", o.server.addr)
			}
		}
		if err != nil {
			return err
		}
		o.at.Run, o.batch = rand.Uint64(), outBatch{timedFields: o.at.TimedFields}
		if err := o.commit(); !errors.Is(err, ErrReplaced) {
			return err
		}
	}
}

// commit runs the batch, and stores the position with it.
func (o *Outflow) commit() error {
	o.at.TimedFields = o.batch.timedFields
	position, err := json.Marshal(o.at)
	if err != nil {
		return err
	}
	o.batch.run(0, "set", []byte(o.key), position)
	replies, err := o.exec()
	if err != nil {
		return err
	}
	o.stored = string(position)
	o.publish()
	for _, reply := range replies {
		if refusal := reply.Err(); refusal != nil {
			return errors.Join(fmt.Errorf("%s has refused a change, so the next run will load all keys again: %w", o.server.addr, refusal), o.forget())
		}
	}
	return nil
}

// forget has the next run load a base.
func (o *Outflow) forget() error {
	o.at = outPosition{Run: o.at.Run, Evicted: o.at.Evicted}
	return o.commit()
}

// StartOver follows an ErrDiffers. It ends any export that runs, and has the next load all keys again.
func (o *Outflow) StartOver(ctx context.Context) error {
	if err := o.takeOver(ctx); err != nil {
		return err
	}
	return o.forget()
}

// exec empties the batch into one transaction, which runs only if the position is still the one that this run has stored.
func (o *Outflow) exec() ([]resp.Value, error) {
	commands, queued := o.batch.out, o.batch.commands
	o.batch.out, o.batch.commands = o.batch.out[:0], 0
	_, err := o.server.do("WATCH", o.key)
	if err != nil {
		return nil, err
	}
	found, err := o.server.do("GET", o.key)
	if err == nil && string(found.Text) != o.stored {
		_, err = o.server.do("UNWATCH")
		return nil, errors.Join(ErrReplaced, err)
	}
	if err == nil {
		_, err = o.server.do("MULTI")
	}
	if err == nil {
		err = o.server.send(resp.AppendCommand(commands, "EXEC"))
	}
	var reply resp.Value
	for i := 0; i <= queued && err == nil; i++ {
		reply, err = o.server.receive()
	}
	if err == nil && reply.Kind == resp.Nil {
		err = ErrReplaced
	}
	return reply.Items, err
}

func (o *Outflow) commitIfFull() error {
	if len(o.batch.out) < outBatchBytes {
		return nil
	}
	return o.commit()
}

func (c *conn) evicted() (int64, error) {
	stats, err := c.info("stats")
	return number(stats["evicted_keys"]), err
}

// date returns the server's.
func (c *conn) date() (cluster.Millis, error) {
	told, err := c.do("TIME")
	if err != nil || len(told.Items) != 2 {
		return 0, cmp.Or(err, resp.ErrMalformed)
	}
	return cluster.Millis(number(string(told.Items[0].Text))*1000 + number(string(told.Items[1].Text))/1000), nil
}

// loadNextBase empties the server, which serves nobody yet.
func (o *Outflow) loadNextBase(ctx context.Context, why error) error {
	base, err := awaitBase(ctx, o.From, o.id, o.at.Bookmark, why, o.Options)
	if base == nil {
		return err
	}
	last, err := lastHeader(ctx, o.From, o.Options)
	if err != nil {
		return err
	}
	now, err := o.server.date()
	if err != nil {
		return err
	}
	folder, leads := base.folder, leadsToLoadBy(last, now)
	o.Options.Tell(fmt.Sprintf("Loading the base %s.", folder))
	evicted, err := o.server.evicted()
	if err != nil {
		return err
	}
	o.at, o.batch = outPosition{Run: o.at.Run, Load: rand.Uint64(), Evicted: evicted}, outBatch{}
	o.batch.run(0, "flushall", []byte("async"))
	err = backup.EachEntry(ctx, folder, base.Manifest, 0, o.Options, base.Redating(leads, func(e command.Entry) error {
		if err := o.batch.addEntry(&e); err != nil {
			return err
		}
		return o.commitIfFull()
	}), func(int) error { return nil })
	if err != nil {
		return err
	}
	o.at.Bookmark = base.Bookmark(folder, leads)
	return o.commit()
}

// applySegments returns nil after the feed's end.
func (o *Outflow) applySegments(ctx context.Context) error {
	if o.at.Segment == 0 {
		return errNeedsBase
	}
	if err := o.checkClocks(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	segments, failure := readSegments(ctx, o.From, o.at.Bookmark, o.Options)
	for segment := range segments {
		err := o.applySegment(segment)
		if err == nil && !segment.End && segment.Number%beatsPerInspection == 0 {
			err = o.checkClocks(ctx)
		}
		if err != nil || segment.End {
			return err
		}
	}
	return failure()
}

// checkClocks fails with errNeedsBase if the server's keys have their lifetimes by a tie to the cluster's clock that no longer holds.
func (o *Outflow) checkClocks(ctx context.Context) error {
	last, err := lastHeader(ctx, o.From, o.Options)
	if err != nil {
		return err
	}
	now, err := o.server.date()
	if err != nil || !hasDrifted(last, o.at.Leads, now, now) {
		return err
	}
	o.Options.Tell("The newest base is loaded again, since the cluster's clock has been set right, or has stood still.")
	o.at.Segment = 0
	return errNeedsBase
}

func (o *Outflow) applySegment(segment *backup.Stretch) error {
	if segment.Forced {
		return errors.New("a second region has taken over from the cluster: export from that one")
	}
	if len(segment.Gaps) > 0 {
		o.Options.Tell(fmt.Sprintf("Segment %d has a gap: %v.", segment.Number, segment.Gaps[0]))
		return errNeedsBase
	}
	o.at.Begun = segment.After.Digest
	for o.at.Steps < len(segment.Steps) {
		if err := segment.EachRecord(segment.Steps[o.at.Steps], o.batch.addRecord); err != nil {
			return fmt.Errorf("segment %d: %w", segment.Number, err)
		}
		o.at.Steps++
		if err := o.commitIfFull(); err != nil {
			return err
		}
	}
	o.at.Bookmark, o.at.Steps, o.at.Ended = segment.After, 0, segment.End
	return o.commit()
}

// CheckUnevicted follows Connect. It spares a comparison if the server's own count shows that it has dropped keys for lack of memory.
func (o *Outflow) CheckUnevicted() error {
	evicted, err := o.server.evicted()
	if err == nil && evicted > o.at.Evicted {
		return fmt.Errorf("%w: %s has evicted %d keys, so give it more memory", ErrDiffers, o.server.addr, evicted-o.at.Evicted)
	}
	return err
}

// Finish follows a Run that has returned nil. It completes a proof, makes sure that the cut-over is not called off,
// gives the keys their true lifetimes, and deletes the position.
func (o *Outflow) Finish(ctx context.Context, proof *Proof) error {
	if o.at.ComparedIn != proof.process {
		if err := cmp.Or(proof.complete(ctx), proof.checkUnevicted()); err != nil {
			return err
		}
		o.at.ComparedIn, o.at.Evicted = proof.process, proof.evicted
		if err := o.commit(); err != nil {
			return err
		}
	}
	if err := backup.Patiently(ctx, o.Options, func() error { return feed.TakeOver(ctx, o.From, feed.Taken{}) }); err != nil {
		return err
	}
	databases, err := o.server.databases()
	if err != nil {
		return err
	}
	for _, db := range databases {
		if err := o.bringBackIn(db); err != nil {
			return fmt.Errorf("set the lifetimes in database %d: %w", db, err)
		}
	}
	if err := proof.checkUnevicted(); err != nil {
		return err
	}
	if _, err := o.server.do("SELECT", "0"); err != nil {
		return err
	}
	_, err = o.server.do("DEL", o.key)
	return err
}

func (o *Outflow) bringBackIn(db command.DB) error {
	_, err := o.server.do("SELECT", strconv.Itoa(int(db)))
	for cursor := ""; cursor != "0" && err == nil; {
		var next resp.Value
		next, err = o.server.do("EVAL", bringBack, "0", cmp.Or(cursor, "0"), flagOf(o.at.TimedFields))
		cursor = string(next.Text)
	}
	return err
}
