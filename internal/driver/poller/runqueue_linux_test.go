package poller

import (
	"os"
	"runtime"
	"testing"
	"time"
)

func TestTheKernelCountsAThreadsRuns(t *testing.T) {
	if _, err := os.Stat("/proc/thread-self/schedstat"); err != nil {
		t.Skip(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, before := readRunCounts()
	began := time.Now()
	for range 5 {
		time.Sleep(time.Millisecond)
	}
	again, after := readRunCounts()
	if again != thread || after.runs <= before.runs || after.waited-before.waited > time.Since(began)+time.Second {
		t.Errorf("thread %d had %+v, and after some sleeps thread %d had %+v", thread, before, again, after)
	}
}
