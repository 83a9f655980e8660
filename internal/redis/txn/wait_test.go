package txn

import "testing"

func TestTrainsThatWaitInALongQueueLeaveRoomForOthers(t *testing.T) {
	y := &yard{room: leastRoom, forming: map[class]*train{}}
	trains := []*train{{load: load{visits: 3}}}
	y.letGo(trains[0])
	for range leastRoom {
		next := &train{load: load{visits: 3}, ahead: 2}
		for _, ahead := range []*train{trains[0], trains[len(trains)-1]} {
			ahead.behind = append(ahead.behind, next)
		}
		if y.couple(trains, false, func(*job) bool { return true }) != next {
			t.Fatal("a train that waits only for the carrier cannot come along")
		}
		trains = append(trains, next)
		if y.idle(trains) || !y.hasRoomFor(&load{}) {
			t.Fatalf("a carrier of %d trains holds up others", len(trains))
		}
	}
	if y.clear(trains); y.visits != 0 {
		t.Errorf("%d calls are still counted", y.visits)
	}
}
