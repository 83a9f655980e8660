package transport

import (
	"fmt"
	"log/slog"
	"time"
)

const (
	// troubleGrace keeps an ordinary start or hiccup out of the log.
	troubleGrace = 3 * time.Second
	// troubleRepeat is how often the log is reminded of trouble that lasts.
	troubleRepeat = 30 * time.Second
)

// Explain adds to an error the latest reason why a connection failed, if there is one.
func (t *Transport) Explain(err error) error {
	if trouble := t.Trouble(); err != nil && trouble != nil {
		return fmt.Errorf("%w (the last connection to fail: %w)", err, trouble)
	}
	return err
}

// TroubleLog says in a log why a process is cut off from its cluster, and when
// that ends. The zero value is ready for use by one goroutine.
type TroubleLog struct {
	// due is when to say so next, or zero while all is well.
	due  time.Time
	said bool
}

// Note takes the present trouble, or nil. Call it about once a second.
func (l *TroubleLog) Note(log *slog.Logger, now time.Time, trouble error) {
	switch {
	case trouble == nil:
		if l.said {
			log.Info("in touch with the cluster")
		}
		*l = TroubleLog{}
	case l.due.IsZero():
		l.due = now.Add(troubleGrace)
	case now.After(l.due):
		log.Warn("out of touch with the cluster", "why", trouble)
		*l = TroubleLog{now.Add(troubleRepeat), true}
	}
}
