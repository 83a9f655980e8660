package store

import (
	"testing"

	"github.com/spotkv/spotkv/internal/core/scheduler"
)

func TestWritesSlowDownLongBeforeCheckpointsStall(t *testing.T) {
	if got := writeRate(compactDepth + scheduler.FullUrgency); got != 0 {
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
