package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// runtimeBytes is about what Go counts against its limit besides the heap's objects.
	runtimeBytes = 24 << 20
	// programBytes is about what is resident and Go does not count: the program's own pages.
	programBytes = 32 << 20
)

// heapShare returns the part of a process's memory that Go may count.
func heapShare(memory int) int64 { return int64(max(memory-programBytes, memory*3/4)) }

// limitHeap sets Go's soft limit on memory, and gives way when the live data
// nears it. Otherwise the collector would run without a break, and gain nothing.
func limitHeap(share int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetMemoryLimit(max(share, int64(live[0].Value.Uint64())*9/8+runtimeBytes))
	runtime.AddCleanup(new(*byte), limitHeap, share) // again after the next collection
}
