package node

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/disk"
)

type diskWith struct {
	disk.Disk
	free int64
}

func (d *diskWith) Free() int64 { return d.free }

func TestRoutineSnapshotsEndBeforeAMachineIsFull(t *testing.T) {
	const ample, short = 2 * leastReserve, leastReserve - 1
	n, d, sending := fetchingNode(t, nil), &diskWith{}, false
	n.env.Disk = d
	n.env.EndRoutineSends = func() (ended bool) {
		ended, sending = sending, false
		return ended
	}
	for i, step := range []struct {
		after         time.Duration
		free          int64
		sending, full bool
	}{
		{free: short, sending: true},
		{after: releaseTime / 2, free: ample},
		{free: short, sending: true},
		{after: releaseTime, free: short, full: true}, // they held nothing
		{free: ample},
		{free: short, full: true},
	} {
		n.now.Mono += step.after + spaceInterval
		d.free, sending = step.free, step.sending
		if n.tickSpace(); n.Self().Full != step.full || sending {
			t.Errorf("step %d: full: %t, still sending: %t", i, n.Self().Full, sending)
		}
	}
}

func TestThePlannerHearsOnlyOfALastingLossOfSpace(t *testing.T) {
	n, d := fetchingNode(t, nil), &diskWith{free: 10 * leastReserve}
	n.env.Disk = d
	before := n.steadyLimit()
	d.free /= 2
	var waited time.Duration
	for ; n.steadyLimit() == before && waited < time.Hour; waited += time.Second {
		n.now.Mono += time.Second
	}
	if waited < spaceSpan || waited > 2*spaceSpan || n.steadyLimit() != n.limit() {
		t.Errorf("after %v it reports %d of %d bytes", waited, n.steadyLimit(), n.limit())
	}
}
