//go:build !linux

package loop

// NewAlarm returns one of Go's timers.
func NewAlarm(ring func()) Alarm { return goAlarm(ring) }
