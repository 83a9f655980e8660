package poller

import (
	"testing"
	"time"
)

func TestInputThatComesAsTicksEndIsNotLost(t *testing.T) {
	tickAlways(t)
	pacing, pacingFar := pair(t)
	late, lateFar := pair(t)
	// This runs within a look, after the kernel has been asked. Where that look ends a tick, a full batch makes it the last.
	ended := make(chan bool, 16)
	pacing.OnInput(func() {
		ticking := process.napFrom != 0 && !pacing.Closed()
		if ticking {
			_, _ = lateFar.Write([]byte{0})
			pace.bytes.Add(fullBatch)
		}
		ended <- ticking
	})
	for seen := 0; seen < 20; {
		pace.tick.Store(int64(usualTick))
		_, err := pacingFar.Write([]byte{0})
		must(t, err)
		var ticked bool
		select {
		case ticked = <-ended:
		case <-time.After(30 * time.Second):
			t.Fatal("input was never reported")
		}
		if ticked {
			must(t, late.SetDeadline(time.Now().Add(30*time.Second)))
			_, err = late.Read(make([]byte, 16))
			must(t, err)
			seen++
		}
	}
}
