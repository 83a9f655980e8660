package changes

import (
	"bytes"
	"cmp"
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

// When is a value of --since or --until. The zero value says nothing.
type When struct {
	// Start is the keys of the newest base, and Now is when the command was given.
	Start, Now bool
	// Time is by the cluster's clock.
	Time time.Time
}

func (w When) date() cluster.Millis { return cluster.Millis(w.Time.UnixMilli()) }

// ParseSince reads "start", or what ParseUntil does.
func ParseSince(text string) (When, error) {
	if text == "start" {
		return When{Start: true}, nil
	}
	return ParseUntil(text)
}

// ParseUntil reads nothing, "now", or a time in RFC 3339.
func ParseUntil(text string) (When, error) {
	if text == "" || text == "now" {
		return When{Now: text != ""}, nil
	}
	at, err := time.Parse(time.RFC3339, text)
	switch {
	case err != nil:
		return When{}, fmt.Errorf("%.60q is no time: write it with its zone, as in %s", text, time.Now().UTC().Format(time.RFC3339))
	case at.UnixMilli() <= 0:
		return When{}, errors.New("no feed is that old")
	}
	return When{Time: at}, nil
}

// position is what a checkpoint holds.
type position struct {
	// Feed is the id of the feed, in hex.
	Feed string `json:"feed"`
	backup.Bookmark
	// Since, unless it is zero, says that no change with that date or a later one has come yet. Earlier ones are passed over.
	Since cluster.Millis `json:"since_ms,omitempty"`
	// BaseShard counts the shards of the bookmark's base that have been read.
	BaseShard int `json:"base_shard,omitempty"`
}

// stored returns the position as a file has it. Below cluster format 9, that is only what release 0.10 reads.
func (p position) stored() position {
	if p.Leads == nil {
		p.Bookmark = backup.Bookmark{Segment: p.Segment, Base: p.Base}
	}
	return p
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
	if err != nil {
		return err
	}
	r.last, err = backup.LastSegment(ctx, r.Place, r.options())
	if err != nil {
		return fmt.Errorf("%s: %w", r.Place, err)
	}
	r.now = backup.NowAfter(r.last)
	switch {
	case found && r.at.Feed != id:
		return fmt.Errorf("the checkpoint %s is of another feed than the one in %s", r.Checkpoint, r.Place)
	case found:
		return r.resume(ctx)
	case r.Since == When{}:
		return errors.New("say where to begin, with --since now, --since start or --since TIME")
	case r.Since.Start:
		err = r.findBase(ctx)
	case r.Since.Now:
		err = r.findNow(ctx)
	default:
		err = r.patiently(ctx, func() error { return r.findTime(ctx) })
	}
	if err != nil {
		return err
	}
	r.at.Feed = id
	return r.save(ctx)
}

// resume fails unless the feed goes on from the checkpoint.
func (r *Reader) resume(ctx context.Context) error {
	if err := r.at.Check(ctx, r.Place, r.options()); err != nil {
		return r.explain(ctx, err)
	}
	r.at.Leads = cmp.Or(r.last.Leads, r.at.Leads)
	return nil
}

// findNow begins after the last segment. The next may have changes from just before the command.
func (r *Reader) findNow(ctx context.Context) error {
	chain := feed.At(r.Place, r.last.Number+1)
	err := r.patiently(ctx, func() error { return chain.Check(ctx) })
	r.at.Bookmark = backup.Bookmark{Segment: chain.Next(), Digest: chain.Digest(), Leads: r.last.Leads}
	return err
}

func (r *Reader) findBase(ctx context.Context) error {
	m, folder, err := backup.NewestBase(ctx, r.Place, r.options())
	if err == nil && m == nil && feed.IsRemainder(ctx, r.Place) {
		r.at.Segment, r.at.Leads = 1, r.last.Leads
		return nil
	}
	if err == nil && m == nil {
		err = errors.New("the feed has no whole base yet. `spotkv backup --follow` takes one as soon as it has begun: try again when that is done")
	}
	if err == nil {
		r.at.Bookmark = m.Bookmark(folder, r.last.Leads)
	}
	return err
}

func (r *Reader) findTime(ctx context.Context) error {
	since, leads := r.Since.date(), r.last.Leads
	if since > r.last.Latest.Add(time.Minute) && time.Until(r.Since.Time) > time.Minute { // neither a late feed nor a wrong clock alone refuses a time
		return fmt.Errorf("%s is yet to come: the feed has reached %s", feed.Date(since), feed.Date(r.last.Latest))
	}
	number, err := feed.Search(ctx, r.Place, func(h *feed.Header) bool { return h.By(leads).Latest >= since })
	if err != nil {
		return fmt.Errorf("%s: %w", r.Place, err)
	}
	first, err := feed.First(ctx, r.Place)
	if err != nil {
		return err
	}
	if number <= first {
		h, err := feed.At(r.Place, first).ReadHeader(ctx)
		if err != nil {
			return err
		}
		return fmt.Errorf("the feed does not go back to %s: it has every change from %s on", feed.Date(since), feed.Date(h.By(leads).Latest+1))
	}
	chain := feed.At(r.Place, number)
	err = chain.Check(ctx)
	r.at.Bookmark, r.at.Since = backup.Bookmark{Segment: number, Digest: chain.Digest(), Leads: leads}, since
	return err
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
	text, err := json.Marshal(r.at.stored())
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
