package gateway

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
)

// inBubble runs a test on a fake clock. Go 1.26 gives all of a bubble's timers one context of the race detector,
// which crashes if two threads use it at once. So there it has one thread, on which races show all the same.
func inBubble(t *testing.T, test func(*testing.T)) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
