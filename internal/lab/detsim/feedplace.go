package detsim

import (
	"context"
	"io"
	"slices"
	"time"

	fed "github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/ops/feed/order"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// This file has the faults of the feed's place and of the shipper's clock, and the checks of the feed's dates.

const (
	placeUnmounted    = "hazard: the feed's place is unmounted"
	placeReverted     = "fault: the feed's place goes back to an earlier state"
	cellRewound       = "hazard: a cell with a feed starts from snapshots"
	shipperClockWrong = "hazard: the shipper's clock is wrong"
	nowReached        = "state: the feed reaches a moment at which writes had been confirmed"
	nowLacks          = "the feed reaches a moment without a write that was confirmed before it"
)

// mountPoint is a place on a volume.
type mountPoint struct {
	volume feedtest.Memory
	// bare, unless it is nil, is the folder that shows while the volume is away.
	bare *feedtest.Memory
}

func (m *mountPoint) showing() feed.Place {
	if m.bare != nil {
		return m.bare
	}
	return &m.volume
}

func (m *mountPoint) Create(ctx context.Context, name string, content io.ReadSeeker) error {
	return m.showing().Create(ctx, name, content)
}

func (m *mountPoint) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return m.showing().Open(ctx, name)
}

// troubleShipping is called once a round. A place that goes back costs a gap, behind which less is checked, so that is rare.
func (w *world) troubleShipping() {
	s := w.shipper
	switch rate := s.interval.Seconds(); {
	case w.chance(rate / 20):
		s.jump = pick(w, -w.drawJump(), 0, w.drawJump())
		w.reached[shipperClockWrong]++
	case w.chance(rate / 40):
		s.place.bare = &feedtest.Memory{}
		w.after(w.between(0, 3*time.Second), func() { s.place.bare = nil })
		w.reached[placeUnmounted]++
	case w.chance(rate / 300):
		w.revertPlace(1 + w.rand.Uint64N(5))
	}
}

// revertPlace takes the last segments away, and has the reader begin again.
func (w *world) revertPlace(segments uint64) {
	s := w.shipper
	r, next := &s.reader, s.reader.chain.Next()
	if next <= segments+1 {
		return
	}
	w.note(placeReverted, "to before segment %d", next-segments)
	last, err := feed.At(&s.place.volume, next-1).ReadHeader(context.Background())
	if err != nil {
		fail("a segment cannot be read", "%v", err)
	}
	s.takenAway, s.wentBack = last, true
	for number := next - segments; number < next; number++ {
		s.place.volume.Files.Delete(feed.Name(number))
	}
	confirmed, sent := r.confirmed, r.statesSent
	r.start(&s.place.volume)
	r.statesSent = sent
	for r.chain.Next() < next-segments {
		w.readSegment()
	}
	r.confirmed = confirmed
}

// wentBackFor reports whether a gap is one that a reverted place or a start from snapshots makes.
func (w *world) wentBackFor(gap feed.Gap) bool {
	s := w.shipper
	switch {
	case gap.Why == order.WhyRewound:
		return w.reached[cellRewound] > 0
	case s.takenAway == nil:
		return false
	case gap.Why == order.WhyNoPart: // which a new shipper names for a part that lay in an earlier gap
		return !s.reader.knows(gap.Hashes.First) && !s.reader.knows(gap.Hashes.Last)
	}
	return gap.Why == order.WhyLeap && gap.Since <= s.takenAway.Latest
}

// awaitedNow is a command with `--until now`. It began when the first so many states had been confirmed.
type awaitedNow struct {
	*backup.Now
	confirmed int
}

// checkNow follows the reading of a segment. A command that began just before that was stored must get every earlier write.
func (w *world) checkNow(h *feed.Header) {
	r := &w.shipper.reader
	r.nows = append(r.nows, awaitedNow{backup.NowAfter(&feed.Header{Number: h.Number - 1}), len(r.confirmed)})
	r.nows = slices.DeleteFunc(r.nows, func(now awaitedNow) bool {
		if !now.ReachedBy(h) {
			return false
		}
		w.reachedIf(now.confirmed > 0, nowReached)
		w.requireStates(nowLacks, r.confirmed[min(r.checked, now.confirmed):now.confirmed])
		r.checked = max(r.checked, now.confirmed)
		return true
	})
}

// inRunningTime returns a change whose records have their dates as the shard's rows do, if it tells how.
func (r *feedReader) inRunningTime(c *fed.Change) *fed.Change {
	r.undated = r.undated || !c.HasLead
	if !c.HasLead || c.Lead == 0 {
		return c
	}
	converted := *c
	var err error
	converted.Records, err = command.RedatedRecords(c, -c.Lead)
	if err != nil {
		fail(feedDiffers, "change %d of shard %d: %v", c.Number, c.Shard, err)
	}
	return &converted
}

// expirySlack returns how far the mirror's expiries may be from the shards'.
func (r *feedReader) expirySlack() cluster.Millis {
	if r.undated {
		return 1 << 62
	}
	return 0
}
