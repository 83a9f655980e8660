package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// An undo is a restore to a moment that has only the keys which the feed shows to have changed since. A key that the moment lacks
// is in it as one that has long expired, and the restore deletes those. So it has all the rules of a restore, also for tokens.

// Undone is a key that an undo puts back.
type Undone struct {
	DB  command.DB
	Key string
	// Changes counts the requests that have changed it since the moment. The latest is dated Last.
	Changes int
	Last    cluster.Millis
	// Deleted means that the moment lacks the key, or has it with a lifetime that has ended since.
	Deleted bool
}

// Undo is a backup that takes some keys back to a moment.
type Undo struct {
	// Keys are in the order of their databases and names.
	Keys     []*Undone
	manifest *Manifest
	from     Storage
}

// undoing is what has changed since a moment, among the keys that fit some options.
type undoing struct {
	*Options
	// began is the moment up to which it looks, and last a segment that reaches there.
	began   clock.Time
	last    uint64
	changed map[recordKey]*Undone
}

// PlanUndo makes an Undo in an empty place, of the matching keys that have changed between the moment and when the undo began.
func (m *Moment) PlanUndo(ctx context.Context, to Storage, began clock.Time, o Options) (*Undo, error) {
	last, reached, err := o.awaitFeed(ctx, m.place, func(h *feed.Header) bool { return h.Passes(began.Add(-1)) })
	if err == nil && !reached {
		err = fmt.Errorf("it is not known which keys have changed: %s", whyBehind(last))
	}
	if err != nil {
		return nil, err
	}
	u := &undoing{Options: &o, began: began.By(m.last.Leads), last: last.Number, changed: map[recordKey]*Undone{}}
	records, _, err := m.cut(ctx, &o, u)
	if err != nil {
		return nil, err
	}
	defer records.Close()
	byShard := map[cluster.ShardID][]recordKey{}
	undo := &Undo{from: to}
	for key, undone := range u.changed {
		shard := m.Base.shardAt(m.Base.placeAt(key.hash))
		byShard[shard], undo.Keys = append(byShard[shard], key), append(undo.Keys, undone)
	}
	undo.manifest, err = m.write(ctx, to, "undo", &o, func(ctx context.Context, shard cluster.ShardID, emit func(*command.Entry) error) error {
		if len(byShard[shard]) == 0 {
			return nil
		}
		replay, err := m.replayShard(ctx, shard, records, &o)
		if err != nil {
			return err
		}
		return u.export(replay, byShard[shard], emit)
	})
	slices.SortFunc(undo.Keys, func(a, b *Undone) int { return cmp.Or(cmp.Compare(a.DB, b.DB), strings.Compare(a.Key, b.Key)) })
	return undo, err
}

// checkGaps takes those of a segment after the moment's base. One that lacks only values does no harm, since its records name the keys.
func (u *undoing) checkGaps(gaps []feed.Gap) error {
	for _, gap := range gaps {
		if gap.Since < u.began.Latest() && gap.Why != change.WhyValuesLost {
			return fmt.Errorf("%v.\nSo it is not known which keys have changed. --existing=overwrite in place of --undo restores all that match, and deletes none", gap)
		}
	}
	return nil
}

// precedes reports whether a request was made before the undo began.
func (u *undoing) precedes(step feed.Step) bool {
	return slices.ContainsFunc(step, func(c change.Change) bool { return c.Date <= u.began.Of(c.Shard).Date })
}

// note takes the records of one request after the moment. A key that has only expired needs no undoing.
func (u *undoing) note(records []change.Record, date cluster.Millis) {
	var seen map[recordKey]bool
	for i := range records {
		r := &records[i]
		if entry := (command.Entry{Kind: command.EntryKind(r.Type)}); r.Kind == change.Expired || !entry.IsKey() {
			continue
		}
		for _, key := range changedKeys(r) {
			if seen[key] || !u.matches([]byte(key.name)) {
				continue
			}
			if seen == nil {
				seen = map[recordKey]bool{}
			}
			seen[key] = true
			if u.changed[key] == nil {
				u.changed[key] = &Undone{DB: command.DB(key.db), Key: key.name, Deleted: true}
			}
			u.changed[key].Changes++
			u.changed[key].Last = max(u.changed[key].Last, date)
		}
	}
}

// export gives the changed keys of a shard as they were.
func (u *undoing) export(replay *command.Replay, keys []recordKey, emit func(*command.Entry) error) error {
	for _, key := range keys {
		_, err := replay.Run(command.DB(key.db), command.Words("set", key.name, "", "nx", "pxat", "1"))
		if err != nil {
			return err
		}
	}
	return replay.Export(func(e *command.Entry) error {
		undone := u.changed[recordKey{e.Hash(), uint8(e.DB), string(e.Name)}]
		if undone == nil || !e.IsKey() {
			return nil
		}
		if end := e.End(); end == 0 || end > u.began.Earliest() {
			undone.Deleted = false
		}
		return emit(e)
	})
}

// CheckCluster fails unless the moment is in a cluster's own feed.
func (m *Moment) CheckCluster(id cluster.ID) error {
	if id != m.Base.Cluster.ID {
		return errOtherCluster
	}
	return nil
}

var errOtherCluster = errors.New("the feed is of another cluster, so it does not tell what has changed in this one")

// Apply writes the keys into the cluster that the feed is of. It is safe to repeat.
func (u *Undo) Apply(ctx context.Context, to Cluster, o Options) error {
	if to.Spec().ID != u.manifest.Cluster.ID {
		return errOtherCluster
	}
	o.Afresh, o.erase, o.Fleet = true, true, nil
	_, err := u.manifest.Restore(ctx, u.from, to, Overwrite, o)
	return err
}
