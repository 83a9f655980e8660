//go:build !linux

package store

func birthOf(path string) string { return inodeAt(path) }
