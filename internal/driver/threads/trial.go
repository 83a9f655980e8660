package threads

import (
	"os"
	"runtime"
	"strings"
)

var trial = os.Getenv("YIELD_TRIAL")

// Trying reports whether a way of yielding is named in YIELD_TRIAL: deaf, wide or nice.
func Trying(way string) bool { return strings.Contains(trial, way) }

// Bulk gives the calling goroutine a thread of the lowest priority, which ends with it.
func Bulk() {
	if Trying("nice") {
		runtime.LockOSThread()
		lowerPriority()
	}
}

// Chunk keeps all processors in use while snapshots move.
func Chunk() {
	if Trying("wide") {
		Need()
	}
}
