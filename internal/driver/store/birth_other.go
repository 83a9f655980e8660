//go:build !linux

package store

import "time"

func bornAt(string) time.Time { return time.Time{} }
