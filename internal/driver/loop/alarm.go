package loop

import "time"

// Alarm calls a function once, some time after it was last reset. A *time.Timer is one.
type Alarm interface {
	Reset(time.Duration) bool
	Stop() bool
}

func goAlarm(ring func()) Alarm { return time.AfterFunc(time.Hour, ring) }
