package store

import (
	"testing"
	"time"
)

func TestCompactionsHurryBeforeCheckpointsStall(t *testing.T) {
	if got := compactionTime(gentleRate, 0); got != time.Second {
		t.Errorf("a second's bytes take %v in a shallow store", got)
	}
	for urgency := 0.0; urgency < FullUrgency; urgency++ {
		if here, next := compactionTime(1<<20, urgency), compactionTime(1<<20, urgency+1); here == 0 || next > here/2 {
			t.Errorf("at urgency %v a MiB takes %v, and %v at the next", urgency, here, next)
		}
	}
	if got := compactionTime(1<<20, stallDepth*3/4-compactDepth); got != 0 {
		t.Errorf("near a stall a MiB still takes %v", got)
	}
}

func TestWritesSlowDownLongBeforeCheckpointsStall(t *testing.T) {
	if got := writeRate(hurriedDepth); got != 0 {
		t.Errorf("writes are held to %d before compactions have had a chance at full speed", got)
	}
	for depth := int32(throttledDepth); depth < stallDepth; depth++ {
		if here, deeper := writeRate(depth), writeRate(depth+1); deeper >= here || deeper < here/2 {
			t.Errorf("the rate goes from %d at depth %d to %d", here, depth, deeper)
		}
	}
	if got := writeRate(1000); got <= 0 || got > mostWriteRate/64 {
		t.Errorf("the least rate is %d", got)
	}
}
