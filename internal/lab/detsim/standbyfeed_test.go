package detsim

import (
	"testing"
	"time"
)

// Changes that await the shipper grow as fast as the log does. They must not make a standby seem worth its log.
func TestAnOutrunStandbyGoesWhileTheFeedIsBehind(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 7, 1, 4, func(w *world) {
		w.setup.profile = scripted
		w.setup.standbys = true
		w.setup.copyTime = 100 * time.Millisecond
		w.foundAndSettle()
		w.startFeed()
		w.startTraffic()
		w.shipper.stopped = true
		w.tell((*stage).outrunStandby)
		if w.reached[standbyOutrun] == 0 {
			t.Error("no standby was outrun")
		}
	})
}
