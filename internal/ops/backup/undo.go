package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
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
	// now is the date up to which it looks.
	now     cluster.Millis
	changed map[recordKey]*Undone
}

// PlanUndo makes an Undo in an empty place, with every change of the matching keys that was acknowledged before the call.
func (m *Moment) PlanUndo(ctx context.Context, to Storage, o Options) (*Undo, error) {
	u := &undoing{Options: &o, now: cluster.Millis(time.Now().UnixMilli()), changed: map[recordKey]*Undone{}}
	through, err := o.awaitFeed(ctx, m.place, time.UnixMilli(int64(u.now)))
	if err == nil && through < u.now {
		err = fmt.Errorf("the feed reaches only %s, so it is not known which keys have changed since. Is `spotkv backup --follow` running?", feed.Date(through))
	}
	if err != nil {
		return nil, err
	}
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

// checkGaps takes a segment after the moment's base.
func (u *undoing) checkGaps(segment *feed.Segment) error {
	if len(segment.Gaps) > 0 {
		return fmt.Errorf("%v.\nSo it is not known which keys have changed. --existing=overwrite in place of --undo restores all that match, and deletes none", segment.Gaps[0])
	}
	return nil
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
		if end := e.End(); end == 0 || end > u.now {
			undone.Deleted = false
		}
		return emit(e)
	})
}

// Apply writes the keys into the cluster that the feed is of. It is safe to repeat.
func (u *Undo) Apply(ctx context.Context, to Cluster, o Options) error {
	if to.Spec().ID != u.manifest.Cluster.ID {
		return errors.New("the feed is of another cluster, so it does not tell what has changed in this one")
	}
	o.Afresh, o.erase, o.Fleet = true, true, nil
	_, err := u.manifest.Restore(ctx, u.from, to, Overwrite, o)
	return err
}
