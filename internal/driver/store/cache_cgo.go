//go:build cgo

package store

// CacheInHeap says whether Pebble keeps its cache in Go's heap. With cgo it uses C's allocator.
const CacheInHeap = false
