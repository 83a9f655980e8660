package admin

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// feedLate is the lag at which the status advises.
const feedLate = time.Minute

// Feed is the state of the feed of changes, as its shipper last told the cluster.
type Feed struct {
	Place string `json:"place"`
	// Through is the date before which the place has every acknowledged write. LagSeconds is how long ago that is.
	Through    cluster.Millis `json:"through_ms"`
	LagSeconds float64        `json:"lag_seconds"`
	// Backlog is the bytes of changes that the shards kept then, in one replica each.
	Backlog int64 `json:"backlog_bytes"`
	// Base is when the last whole base began, or zero.
	Base cluster.Millis `json:"base_ms"`
	// GapIn is the last segment with a gap, or zero. Unhealed means that no whole base has begun since then, or since the feed began.
	GapIn    uint64 `json:"gap_in_segment"`
	Unhealed bool   `json:"needs_base"`
}

// Text describes it in a sentence or two.
func (f *Feed) Text() string {
	lag := time.Duration(f.LagSeconds * float64(time.Second))
	text := fmt.Sprintf("Changes go to %s, %v behind, with %s waiting.", Printable(f.Place), lag.Round(100*time.Millisecond), humanize.Bytes(uint64(f.Backlog)))
	if f.Base == 0 {
		text += " There is no base yet."
	} else {
		text += fmt.Sprintf(" The last base is of %s.", time.UnixMilli(int64(f.Base)).UTC().Format(time.RFC3339))
	}
	if f.GapIn != 0 && f.Unhealed {
		text += fmt.Sprintf(" Segment %d has a gap, and no base has made up for it yet.", f.GapIn)
	} else if f.GapIn != 0 {
		text += fmt.Sprintf(" The last gap is in segment %d, before that base.", f.GapIn)
	}
	if lag > feedLate {
		text += "\nThe feed is late: see whether `spotkv backup --follow` runs, and what its log says. To do without the feed, run `spotkv backup --unfollow`."
	}
	return text
}
