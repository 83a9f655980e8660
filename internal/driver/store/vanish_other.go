//go:build !linux

package store

func rawInode(string) uint64 { return 0 }
