package main

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestTheHeapLimitFollowsLiveDataUpAndDown(t *testing.T) {
	// The limit is the whole process's, for good.
	if os.Getenv("SPOTKV_TEST_HEAP") == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), "SPOTKV_TEST_HEAP=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	const share = 64 << 20
	await := func(what string, holds func(limit int64) bool) {
		for began := time.Now(); !holds(debug.SetMemoryLimit(-1)); runtime.GC() {
			if time.Since(began) > time.Minute {
				t.Fatalf("%s, the limit stays at %d", what, debug.SetMemoryLimit(-1))
			}
		}
	}
	limitHeap(share)
	live := make([]byte, 2*share)
	await("with twice its share alive", func(limit int64) bool { return limit > int64(len(live)) && limit < 3*share })
	runtime.KeepAlive(live)
	await("with that gone", func(limit int64) bool { return limit == share })
}
