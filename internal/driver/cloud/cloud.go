// Package cloud reads reclamation notices from a cloud's metadata service.
package cloud

import (
	"context"
	"log/slog"
	"sync"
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
	// A node takes a deadline that passed 5 s ago for a false alarm, so it is reminded sooner.
	remindAfter = 2 * time.Second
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
	// Lasting means that Deadline is only the earliest time, so that the notice is never a stale one.
	Lasting bool
	// Hint is not empty while the cloud sees a raised risk, and differs for each warning.
	Hint string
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

// Watch polls until the context ends, and calls notify whenever the word changes. A notice that is due
// means "at any moment", and is repeated until the cloud withdraws it, however long a poll takes and whether or not it succeeds.
// But AWS leaves a notice in place if it fails to take the machine. So one that was never seen ahead of its time ends by itself.
func Watch(ctx context.Context, provider Provider, log *slog.Logger, notify func(node.Notice)) {
	words := make(chan Word)
	var polling sync.WaitGroup
	polling.Go(func() { poll(ctx, provider, log, words) })
	defer polling.Wait()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var last Word
	var told, remindUntil, dueAt time.Time
	foreseen := false
	for {
		select {
		case word := <-words:
			if word.Doomed != last.Doomed || word.Hint != last.Hint || !word.Deadline.Equal(last.Deadline) {
				notice := node.Notice{Doomed: word.Doomed, AtRisk: word.Hint != ""}
				told, remindUntil = time.Now(), time.Time{}
				if word.Dated && !word.Deadline.IsZero() {
					notice.At = cluster.Millis(word.Deadline.UnixMilli())
				}
				if word.Doomed {
					if notice.Left = max(time.Until(word.Deadline.Add(-word.Ahead)), 0); notice.Left == 0 {
						remindUntil = told.Add(longestNotice)
					}
					dueAt = told.Add(notice.Left)
				}
				foreseen = word.Doomed && (foreseen || notice.Left > 0)
				notice.Lasting = foreseen || word.Lasting
				notify(notice)
			}
			last = word
		case <-ticker.C:
			now := time.Now()
			lasting := foreseen || last.Lasting
			due := lasting && now.After(dueAt)
			if (now.Before(remindUntil) || due) && now.Sub(told) >= remindAfter {
				told = now
				notify(node.Notice{Doomed: true, Lasting: lasting})
			}
		case <-ctx.Done():
			return
		}
	}
}

// poll sends the outcome of each poll until the context ends.
func poll(ctx context.Context, provider Provider, log *slog.Logger, words chan<- Word) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var last Word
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
		last, failing = word, err != nil
		select {
		case words <- word:
		case <-ctx.Done():
			return
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
