package loop

import "time"

// alarm calls a function once, some time after it was last reset. A *time.Timer is one.
type alarm interface {
	Reset(time.Duration) bool
	Stop() bool
}

func goAlarm(ring func()) alarm { return time.AfterFunc(time.Hour, ring) }
