package conn

import (
	"testing"
	"time"
)

func TestAClientRestsIfItIsIdleMostlyBetweenCommands(t *testing.T) {
	for _, tt := range []struct {
		within, between time.Duration
		rests           bool
	}{{time.Millisecond, 19 * time.Millisecond, true}, {19 * time.Millisecond, time.Millisecond, false}} {
		var f flow
		var now time.Duration
		rested := false
		for now < 4*restTime {
			f.noteCommand()
			now += tt.within
			f.arrive(Arrival{At: now, Gap: true}, bulkBytes, true)
			f.noteCommand()
			now += tt.between
			rested = f.arrive(Arrival{At: now, Gap: true}, bulkBytes, false) || rested
		}
		if rested != tt.rests {
			t.Errorf("idle for %v within commands and %v between them: rested is %v", tt.within, tt.between, rested)
		}
	}
}

// The input comes in two lumps every 20 ms. A pipeline whose client writes that fast looks the same.
func TestOpenBugABanLastsOnASharedConnectionThatKeepsItsLinkBusy(t *testing.T) {
	f, rested := flow{doubt: restTime}, false
	for now := time.Duration(0); now < 4*restTime; now += 20 * time.Millisecond {
		rested = f.arrive(Arrival{At: now, Gap: true}, 64<<10, false) || rested
		f.noteCommand()
		f.arrive(Arrival{At: now + 12*time.Millisecond, Gap: true, Cut: true}, 32<<10, true)
		f.noteCommand()
	}
	if !rested {
		t.Skip("a shared connection was taken for one pipeline")
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}

func TestAClientWhoseCommandsFillTheirPacketsRests(t *testing.T) {
	for _, awaitsReplies := range []bool{true, false} {
		f, now := flow{}, time.Duration(0)
		for i := range 5 {
			if rested := f.arrive(Arrival{At: now, Gap: true, Cut: i > 0, Filled: true}, 1448, false); i > 0 && rested != awaitsReplies {
				t.Fatalf("command %d of a client that awaits replies (%v): rested is %v", i, awaitsReplies, rested)
			}
			f.noteCommand()
			if now += 12 * time.Millisecond; awaitsReplies { // a failure's is held until then
				now = max(now, f.restsAt)
			}
		}
	}
}
