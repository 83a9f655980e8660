package loop

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/poller"
)

func TestEveryCallThatIsTakenIsSteppedOrLeft(t *testing.T) {
	l, stepped := New[int](1), 0
	var senders sync.WaitGroup
	var taken atomic.Int64
	for i := range 8 {
		senders.Go(func() {
			for ok, closed := false, false; !closed; runtime.Gosched() {
				if ok, closed = l.Offer(100, i); ok {
					taken.Add(1)
				}
			}
		})
	}
	left := l.Run(func(now time.Time, mail *Mail[int]) time.Time {
		if stepped += len(mail.Calls); len(mail.Calls) > 100 {
			t.Errorf("%d calls waited", len(mail.Calls))
		}
		if stepped > 1000 {
			l.Close()
		}
		return now.Add(time.Hour)
	})
	senders.Wait()
	if lost := int(taken.Load()) - stepped - len(left); lost != 0 {
		t.Fatalf("%d calls are unaccounted for", lost)
	}
}

func TestStepsComeWhenTheyAreAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := New[int](1), time.Now()
		l.newAlarm = poller.GoAlarm
		time.AfterFunc(time.Second, func() { l.Post(1) })
		wanted := []time.Duration{time.Minute, 2 * time.Second, 5 * time.Second, time.Hour}
		var got []time.Duration
		l.Run(func(now time.Time, _ *Mail[int]) time.Time {
			if got = append(got, now.Sub(start)); len(got) == len(wanted) {
				l.Close()
			}
			return start.Add(wanted[len(got)-1])
		})
		if want := []time.Duration{0, time.Second, 2 * time.Second, 5 * time.Second}; !slices.Equal(got, want) {
			t.Fatalf("steps at %v, want %v", got, want)
		}
	})
}

func TestATimeThatIsPutOffWakesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start, steps := New[int](1), time.Now(), 0
		l.newAlarm = poller.GoAlarm
		time.AfterFunc(time.Second, func() { l.Post(1) })
		time.AfterFunc(time.Minute, l.Close)
		l.Run(func(time.Time, *Mail[int]) time.Time {
			if steps++; steps == 1 {
				return start.Add(2 * time.Second)
			}
			return start.Add(time.Hour)
		})
		if steps != 2 {
			t.Fatalf("%d steps", steps)
		}
	})
}

func TestTheRealAlarmRingsEveryTime(t *testing.T) {
	l, rung := New[int](1), 0
	defer time.AfterFunc(time.Minute, l.Close).Stop()
	var asked time.Time
	l.Run(func(now time.Time, _ *Mail[int]) time.Time {
		if !now.Before(asked) {
			if rung++; rung == 100 {
				l.Close()
			}
			asked = now.Add(time.Duration(rung%4-1) * 300 * time.Microsecond) // some are past
		}
		return asked
	})
	if rung != 100 {
		t.Fatalf("it stopped after %d", rung)
	}
}

func TestAFullInboxHoldsUpFramesUntilClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, delivered := New[int](1), make(chan int, 2)
		go func() {
			for i := range 2 {
				l.Deliver(&wire.Frame{})
				delivered <- i
			}
		}()
		if synctest.Wait(); len(delivered) != 1 {
			t.Fatalf("%d frames were let in", len(delivered))
		}
		l.Close()
		if synctest.Wait(); len(delivered) != 2 {
			t.Fatal("a connection is still held up")
		}
	})
}

func TestEachStepMakesRoomForMoreFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &wire.Frame{}
		l := New[int](2 * f.Size())
		go func() {
			for range 5 {
				l.Deliver(f)
			}
		}()
		for _, want := range []int{2, 2, 1} {
			synctest.Wait()
			l.Post(1)
			var m Mail[int]
			if l.swap(&m); len(m.Frames) != want || len(m.Calls) != 1 {
				t.Fatalf("%d frames and %d calls", len(m.Frames), len(m.Calls))
			}
		}
	})
}
