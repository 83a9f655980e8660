//go:build !cgo

package store

// CacheInHeap says whether Pebble keeps its cache in Go's heap, as it must without cgo.
const CacheInHeap = true
