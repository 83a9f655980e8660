package ship

import (
	"context"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A shipper leaves a note in the cluster's first shard, so that the status shows the feed, also once the shipper has died.

// Note is one.
type Note struct {
	admin.Feed
	// Leads are those by which it has Through.
	Leads *clock.Leads `cbor:",omitempty"`
}

// LeaveNote stores one, or with nil removes it.
func LeaveNote(ctx context.Context, c Cluster, note *Note) error {
	var encoded []byte
	if note != nil {
		encoded = codec.Marshal(note)
	}
	_, err := ask(ctx, c, router.Call{To: cluster.Point(0), Write: true, Operator: true, Body: command.Body(command.SetFeedNoteArgs(encoded))})
	return err
}

// ReadNote returns the last one, with its lag as of now, or nil if the cluster has no feed.
func ReadNote(ctx context.Context, c Cluster) (*admin.Feed, error) {
	if c.Format() < cluster.Format8 {
		return nil, nil
	}
	encoded, err := ask(ctx, c, router.Call{To: cluster.Point(0), Body: command.Body(command.FeedNoteArgs())})
	if err != nil || len(encoded) == 0 {
		return nil, err
	}
	var note Note
	if err := codec.Unmarshal(encoded, &note); err != nil {
		return nil, fmt.Errorf("read the shipper's note: %w", err)
	}
	lag, err := Lag(ctx, c, &feed.Header{Through: note.Through, Leads: note.Leads})
	note.LagSeconds = lag.Seconds()
	return &note.Feed, err
}

// Lag returns how far a segment of a cluster's feed is behind that cluster's clock.
func Lag(ctx context.Context, c Cluster, h *feed.Header) (time.Duration, error) {
	now, err := clock.Read(ctx, c)
	if err != nil {
		return 0, err
	}
	return max(now.Earliest().Sub(h.By(now.Leads()).Through), 0), nil
}
