// Package cloud reads reclamation notices from a cloud's metadata service.
package cloud

import (
	"context"
	"log/slog"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/node"
)

const (
	// pollInterval is lost from the notice, and a pool's machines hear of theirs that far apart.
	pollInterval = 500 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// hintAhead is how long before announced maintenance its hint begins. It may be announced weeks ahead.
	hintAhead = 2 * time.Minute
	// longestNotice is how long a machine may live after a notice without a usable time.
	longestNotice = node.LongestNotice
)

// Word is what a cloud says of this machine at one moment.
type Word struct {
	// Doomed means that the machine will be taken at Deadline. A zero Deadline,
	// from a cloud that gave none or a garbled one, means now.
	Doomed   bool
	Deadline time.Time
	// Ahead is how far the clock that Deadline goes by is ahead of this machine's.
	Ahead time.Duration
	// Dated means that the cloud has named Deadline, but not its own time, so that Ahead is not known.
	Dated bool
	// Untimed means that the cloud has named no time, so that Deadline is counted from when the notice was seen.
	Untimed bool
	// Longest is the most time that the cloud gives with such a notice, or zero. It bounds a Dated one.
	Longest time.Duration
	// Removed means that an Auto Scaling group has given the machine up.
	Removed bool
	// Hint is not empty while the cloud sees a raised risk, and differs for each warning.
	Hint string
}

// notice returns what a word that has just come says of the machine's end.
func (w *Word) notice() node.Notice {
	if !w.Doomed {
		return node.Notice{}
	}
	notice := node.Notice{Doomed: true, Left: max(time.Until(w.Deadline.Add(-w.Ahead)), 0)}
	if w.Dated && !w.Deadline.IsZero() {
		notice.At = cluster.Millis(w.Deadline.UnixMilli())
		if notice.Behind = w.Longest != 0 && notice.Left > w.Longest+time.Second; notice.Behind {
			notice.Left = w.Longest - pollInterval
		}
	}
	return notice
}

// maintenanceHint returns the hint for an event that may begin at some time, or "" if that is
// far off. It changes every minute, since a node lets a hint expire and the event may be late.
func maintenanceHint(kind string, notBefore time.Time) string {
	if time.Until(notBefore) > hintAhead {
		return ""
	}
	return kind + " " + time.Now().Format("15:04")
}

// Provider is one cloud's metadata service. It takes one call at a time.
type Provider interface {
	// Poll returns the latest word. What it fails to learn stays as in last, so
	// that an outage withdraws nothing. It limits its own time.
	Poll(ctx context.Context, last Word) (Word, error)
	// Instance returns the cloud's id of this machine, or "" if the service has none. It limits its own time.
	Instance(ctx context.Context) (string, error)
	Describer
}

// Describer knows where the machine is.
type Describer interface {
	Describe(ctx context.Context) (Place, error)
}

// Place is a machine's type and zone.
type Place struct{ Type, Family, Zone string }

// Pool names the machines of this type in this zone.
func (p Place) Pool() string { return p.Type + "/" + p.Zone }

// Watch polls until the context ends, and calls notify whenever the word changes.
func Watch(ctx context.Context, provider Provider, log *slog.Logger, notify func(node.Notice)) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var last Word
	var notice node.Notice
	var came time.Time
	failing := false
	for {
		word, err := provider.Poll(ctx, last)
		if ctx.Err() != nil {
			return
		}
		if err != nil && !failing {
			log.Warn("cannot read notices from the metadata service", "error", err)
		} else if err == nil && failing {
			log.Info("the metadata service answers again")
		}
		if word.Doomed != last.Doomed || word.Hint != last.Hint || !word.Deadline.Equal(last.Deadline) {
			if word.Doomed != last.Doomed || !word.Deadline.Equal(last.Deadline) {
				notice, came = word.notice(), time.Now()
			}
			now := notice
			now.AtRisk, now.Left = word.Hint != "", max(notice.Left-time.Since(came), 0)
			notify(now)
		}
		last, failing = word, err != nil
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
