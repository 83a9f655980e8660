package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// runtimeBytes is about what Go counts against its limit besides the heap's objects.
const runtimeBytes = 24 << 20

// limitHeap sets Go's soft limit on memory, and gives way when the live data
// nears it. Otherwise the collector would run without a break, and gain nothing.
func limitHeap(share int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetMemoryLimit(max(share, int64(live[0].Value.Uint64())*9/8+runtimeBytes))
	runtime.AddCleanup(new(*byte), limitHeap, share) // again after the next collection
}
