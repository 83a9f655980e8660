package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestACallThatHangsIsTimedUntilItReturns(t *testing.T) {
	var hung atomic.Bool
	resume, read := make(chan struct{}), make(chan struct{})
	o := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		if hung.Load() {
			<-resume
		}
		return nil
	})))
	defer o.close()
	o.do(func(done func()) { o.Checkpoint(nil, oneRowEach(), done) })
	hung.Store(true)
	snapshot := o.Snapshot(testMap.Span(0))
	go func() {
		defer close(read)
		snapshot.Get(rowKey(0, 0))
	}()
	o.Append(record(1, 10), nil)
	o.SaveIdentity([]byte("node"), nil)
	await := func(what string, happened func() bool) {
		for end := time.Now().Add(time.Minute); !happened(); time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Error("the calls never", what)
				return
			}
		}
	}
	await("take long", func() bool { return min(o.LongestRead(), o.LongestLogWrite(), o.LongestTableWrite()) > 2*endedCounts })
	close(resume)
	await("end", func() bool { return o.LongestRead()+o.LongestLogWrite()+o.LongestTableWrite() == 0 })
	<-read
	must(t, snapshot.Close())
}
