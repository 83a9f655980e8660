package snapshot

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/scheduler"
)

// meter counts what a sender writes: its messages, and its bytes in each tenth of a second.
type meter struct {
	mu       sync.Mutex
	began    time.Time
	messages int
	tenths   []int
}

type metered struct {
	net.Conn
	*meter
}

func (m metered) Write(b []byte) (int, error) {
	m.mu.Lock()
	tenth := int(time.Since(m.began) / (time.Second / 10))
	for len(m.tenths) <= tenth {
		m.tenths = append(m.tenths, 0)
	}
	m.tenths[tenth] += len(b)
	m.messages++
	m.mu.Unlock()
	return m.Conn.Write(b)
}

func (r *rig) meter() *meter {
	m := &meter{began: time.Now()}
	r.wrap = func(c net.Conn) net.Conn { return metered{c, m} }
	return m
}

func TestRoutineSnapshotsRunEvenlyOnWhatIsSpare(t *testing.T) {
	const link = 125e6
	for name, c := range map[string]struct{ receivers, atOnce, snapshots, rows int }{
		"many small ones":      {1, 4, 300, 258},
		"large ones":           {1, 4, 8, 10_000},
		"to several receivers": {2, 4, 16, 5000},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, options(link), options(link))
			m := r.meter()
			var started atomic.Int64
			var running sync.WaitGroup
			for range c.receivers {
				receiver := New(r.receiver.options)
				t.Cleanup(receiver.Close)
				for range c.atOnce {
					running.Go(func() {
						for started.Add(1) <= int64(c.snapshots) {
							result, _ := fetch(receiver, cluster.Machine{Addr: "0"}, c.rows, wire.RoutineMove)
							if o := <-result; o.err != nil {
								t.Errorf("%s: %v", name, o.err)
							}
						}
					})
				}
			}
			running.Wait()
			mean := float64(c.snapshots*c.rows<<10) / time.Since(m.began).Seconds() / scheduler.SpareRate
			if peak := float64(slices.Max(m.tenths)) * 10 / scheduler.SpareRate; mean < 0.8 || peak > 1.3 {
				t.Errorf("%s: a mean of %.2f times the spare rate, and a peak of %.2f", name, mean, peak)
			}
		})
	}
}

// Each message wakes several threads at both ends, and garbage brings on collections that requests pay for.
func TestAnOccasionalSmallSnapshotTakesFewMessagesAndLittleMemory(t *testing.T) {
	const snapshots, rows = 40, 258
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, options(0), options(0))
		m := r.meter()
		var before, after runtime.MemStats
		for i := range 2 * snapshots {
			if i == snapshots {
				runtime.ReadMemStats(&before)
				m.messages = 0
			}
			request := wire.SnapshotRequest{Shard: rows, Class: wire.RoutineMove}
			if _, err := r.receiver.Receive(context.Background(), cluster.Machine{Addr: "0"}, request, &sink{}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second / 2)
		}
		runtime.ReadMemStats(&after)
		messages, allocated := m.messages/snapshots, (after.TotalAlloc-before.TotalAlloc)/snapshots
		// The race detector makes pools drop a quarter of what they are given.
		if messages > 10 || allocated > rows<<10 {
			t.Errorf("a snapshot of %d KiB took %d messages, and allocated %d KiB", rows, messages, allocated>>10)
		}
	})
}

func TestAHurriedSnapshotSpeedsUpAtBothEnds(t *testing.T) {
	const link, count = 128 << 20, 64 << 10 // four seconds at the spare rate
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, options(link), options(link))
		m := r.meter()
		result, transfer := fetch(r.receiver, cluster.Machine{Addr: "0"}, count, wire.RoutineMove)
		time.Sleep(2 * time.Second)
		transfer.Hurry(wire.Repair, wire.Urgency{Safe: 4})
		d, sent := took(t, result), 0
		for _, bytes := range m.tenths {
			sent += bytes
		}
		if d > 3*time.Second || sent > count<<10*101/100 {
			t.Errorf("64 MiB took %v, and %d MiB were sent", d, sent>>20)
		}
	})
}

func TestEndingRoutineSendsSparesRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, options(1<<20), options(0))
		routine, repair := r.start(0, 5000, wire.RoutineMove), r.start(0, 5000, wire.Repair)
		time.Sleep(time.Second)
		if !r.senders["0"].EndRoutineSends() || (<-routine).err == nil {
			t.Error("the routine snapshot went on")
		}
		if synctest.Wait(); r.senders["0"].EndRoutineSends() {
			t.Error("a repair was ended too")
		}
		took(t, repair)
	})
}
