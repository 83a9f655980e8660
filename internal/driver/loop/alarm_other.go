//go:build !linux

package loop

func newAlarm(ring func()) alarm { return goAlarm(ring) }
