package backup

import (
	"context"
	"strings"
	"time"
)

// A backup of a series keeps the time in a file while it runs, so that pruning spares it even if later ones finish first.
// A wrong clock costs space, or fails the backup aloud: see checkUnpruned.
const (
	runningName = "running"
	// The time is written every runningEvery. After abandonedAfter the backup is taken to have been killed.
	runningEvery   = time.Hour
	abandonedAfter = 24 * time.Hour
	// signOffTime bounds the last write, which an interrupted command waits for.
	signOffTime = 2 * time.Second
)

func (o *Options) noteRunning(ctx context.Context, in Storage) error {
	return o.put(ctx, in, runningName, strings.NewReader(time.Now().UTC().Format(time.RFC3339)))
}

// keepRunning renews the time until end is called. That empties the file, since a backup may have no right to delete.
func (o *Options) keepRunning(ctx context.Context, in Storage) (end func()) {
	renewing, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ticks := time.Tick(runningEvery); ; {
			select {
			case <-ticks:
				_ = o.noteRunning(renewing, in) // there are many more tries before it matters
			case <-renewing.Done():
				return
			}
		}
	}()
	return func() {
		stop()
		<-stopped
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), signOffTime)
		defer cancel()
		_ = in.Put(ctx, runningName, strings.NewReader("")) // or else it is pruned a day later
	}
}

func (o *Options) mayBeRunning(ctx context.Context, in Storage) (bool, error) {
	text, err := o.readText(ctx, in, runningName)
	at, unreadable := time.Parse(time.RFC3339, text)
	return unreadable == nil && time.Since(at) < abandonedAfter, err
}
