package router

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// latestDate carries the feed's date of each confirmed write to the leaders of the next ones. So a write is never dated before
// one that this router has seen confirmed, though its leader's clock is behind.
type latestDate struct {
	date  cluster.Millis
	heard time.Duration
}

// current returns zero once every clock that is right has passed the date.
func (d *latestDate) current(now time.Duration) cluster.Millis {
	if now-d.heard > wire.DatingSlack {
		return 0
	}
	return d.date
}

func (d *latestDate) note(date cluster.Millis, now time.Duration) {
	if date > d.current(now) {
		d.date, d.heard = date, now
	}
}
