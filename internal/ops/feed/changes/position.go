package changes

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

// Since is where a reading begins. The zero value says nothing.
type Since struct {
	// Start begins with the keys of the newest base. Otherwise it begins at Time.
	Start bool
	Time  time.Time
	// Now means that Time is when the command was given.
	Now bool
}

// ParseSince reads "now", "start" or a time that has come.
func ParseSince(text string, now time.Time) (Since, error) {
	if text == "" || text == "start" {
		return Since{Start: text != ""}, nil
	}
	at, err := ParseTime(text, now)
	if err == nil && at.After(now.Add(time.Minute)) {
		err = fmt.Errorf("%s is yet to come: it is now %s", text, now.UTC().Format(time.RFC3339))
	}
	return Since{Time: at, Now: text == "now"}, err
}

// ParseTime reads "now", or a time in RFC 3339.
func ParseTime(text string, now time.Time) (time.Time, error) {
	if text == "now" {
		return now, nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return at, fmt.Errorf("%.60q is no time: write it with its zone, as in %s", text, now.UTC().Format(time.RFC3339))
	}
	return at, nil
}

// position is what a checkpoint holds.
type position struct {
	// Feed is the id of the feed, in hex.
	Feed string `json:"feed"`
	// Segment is the next to be read.
	Segment uint64 `json:"segment"`
	// Since, unless it is zero, says that no change with that date or a later one has come yet. Earlier ones are passed over.
	Since cluster.Millis `json:"since_ms,omitempty"`
	// Base is the folder of the base that the reading began with, and BaseShard counts its shards that have been read.
	Base      string `json:"base,omitempty"`
	BaseShard int    `json:"base_shard,omitempty"`
}

// begin finds the position, and saves it at once. So "now" means the same after a crash.
func (r *Reader) begin(ctx context.Context) error {
	var id string
	err := r.patiently(ctx, func() error {
		_, number, err := feed.Identify(ctx, r.Place)
		id = fmt.Sprintf("%016x", uint64(number))
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", r.Place, err)
	}
	found, err := r.load()
	switch {
	case err != nil:
		return err
	case found && r.at.Feed != id:
		return fmt.Errorf("the checkpoint %s is of another feed than the one in %s", r.Checkpoint, r.Place)
	case found:
		return r.patiently(ctx, func() error { return r.checkReached(ctx) })
	case r.Since == Since{}:
		return errors.New("say where to begin, with --since now, --since start or --since TIME")
	case r.Since.Start:
		err = r.findBase(ctx)
	default:
		err = r.patiently(ctx, func() error { return r.findTime(ctx) })
	}
	if err != nil {
		return err
	}
	r.at.Feed = id
	return r.save(ctx)
}

// checkReached fails unless the feed can go on from the checkpoint.
func (r *Reader) checkReached(ctx context.Context) error {
	first, err := feed.First(ctx, r.Place)
	if err != nil || r.at.Segment == first {
		return err
	}
	if r.at.Segment < first {
		return advise(feed.CheckNotMissing(ctx, r.Place, r.at.Segment))
	}
	_, err = feed.At(r.Place, r.at.Segment-1).ReadHeader(ctx)
	if errors.Is(err, feed.ErrNotYet) {
		return fmt.Errorf("the checkpoint is after segment %d, which %s does not have", r.at.Segment-1, r.Place)
	}
	return err
}

func (r *Reader) findBase(ctx context.Context) error {
	m, folder, err := backup.NewestBase(ctx, r.Place, r.options())
	if err == nil && m == nil && feed.IsRemainder(ctx, r.Place) {
		r.at.Segment = 1
		return nil
	}
	if err == nil && m == nil {
		err = errors.New("the feed has no whole base yet. `spotkv backup --follow` takes one as soon as it has begun: try again when that is done")
	}
	if err == nil {
		r.at.Base, r.at.Segment = backup.FolderName(folder), m.Segment+1
	}
	return err
}

func (r *Reader) findTime(ctx context.Context) error {
	since := cluster.Millis(r.Since.Time.UnixMilli())
	number, err := feed.Search(ctx, r.Place, func(h *feed.Header) bool { return h.Latest >= since })
	if err != nil {
		return fmt.Errorf("%s: %w", r.Place, err)
	}
	first, err := feed.First(ctx, r.Place)
	if err != nil {
		return err
	}
	if number <= first && !r.Since.Now {
		h, err := feed.At(r.Place, first).ReadHeader(ctx)
		if err != nil {
			return err
		}
		return fmt.Errorf("the feed does not go back to %s: it has every change from %s on", feed.Date(since), feed.Date(h.Latest+1))
	}
	r.at.Segment, r.at.Since = max(number, first+1), since
	return nil
}

func (r *Reader) load() (found bool, err error) {
	if r.Checkpoint == "" {
		return false, nil
	}
	text, err := os.ReadFile(r.Checkpoint)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("read the checkpoint: %w", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&r.at)
	if err != nil || r.at.Feed == "" || r.at.Segment == 0 || r.at.BaseShard < 0 {
		return false, fmt.Errorf("%s is no checkpoint of `spotkv changes`: name another file, or one that does not exist yet", r.Checkpoint)
	}
	r.saved = r.at
	return true, nil
}

// save replaces the checkpoint whole, and durably.
func (r *Reader) save(ctx context.Context) error {
	if r.Checkpoint == "" || r.saved == r.at {
		return nil
	}
	text, err := json.Marshal(r.at)
	if err == nil && r.saved.Feed == "" { // an earlier reading may have left its own base there
		err = backup.ForgetCopy(ctx, r.baseCopy())
	}
	if err == nil {
		err = backup.Dir(filepath.Dir(r.Checkpoint)).Put(ctx, filepath.Base(r.Checkpoint), bytes.NewReader(append(text, '\n')))
	}
	if err == nil && r.saved.Base != "" && r.at.Base == "" {
		err = backup.ForgetCopy(ctx, r.baseCopy())
	}
	if err != nil {
		return fmt.Errorf("write the checkpoint: %w", err)
	}
	r.saved = r.at
	return nil
}
