package move

import (
	"testing"
	"time"
)

func TestAMemberSettlesOnlyAfterEveryStage(t *testing.T) {
	var m Move
	for _, step := range []struct {
		what string
		do   func()
		want string
	}{
		{"a new record", func() {}, "settled"},
		{"the log is not enough", func() { m.Fetch(7, 0) }, "fetching"},
		{"answers without a snapshot", func() { m.Advance(true, true) }, "fetching"},
		{"long silence without a snapshot", m.GiveUp, "fetching"},
		{"the snapshot arrives", m.Installed, "admitting"},
		{"caught up but blank", func() { m.Advance(false, true) }, "admitting"},
		{"admitted but behind", func() { m.Advance(true, false) }, "replaying"},
		{"caught up", func() { m.Advance(true, true) }, "settled"},
		{"long silence with a snapshot", func() { m.Installed(); m.GiveUp() }, "settled"},
	} {
		step.do()
		if got := m.Stage().String(); got != step.want {
			t.Fatalf("after %s it is %s, want %s", step.what, got, step.want)
		}
	}
}

func TestOnlyAMemberThatHadASnapshotIsRestoring(t *testing.T) {
	var m Move
	if m.FellBehind(); m.Restoring() {
		t.Error("one that only fell behind is restoring")
	}
	m.Installed()
	if m.Advance(true, false); !m.Restoring() {
		t.Error("one that replays after a snapshot is not restoring")
	}
	if m.Advance(true, true); m.Restoring() {
		t.Error("one that has caught up is restoring")
	}
}

func TestTheLogIsKeptForAnEarlierLeadersSnapshot(t *testing.T) {
	var m Move
	if m.Fetch(9, 4); m.Least() != 9 || m.KeepFrom() != 4 {
		t.Errorf("asks for %d and keeps from %d, want 9 and 4", m.Least(), m.KeepFrom())
	}
	if m.Fetch(12, 0); m.KeepFrom() != 12 {
		t.Errorf("keeps from %d, want 12", m.KeepFrom())
	}
}

func TestTheOrderIsRepeatedUntilTheSnapshotArrives(t *testing.T) {
	var m Move
	m.Fetch(1, 0)
	orders := 0
	for now := time.Second; now < time.Second+4*OrderInterval; now += OrderInterval / 3 {
		if now >= time.Second+2*OrderInterval {
			m.Installed()
		}
		if m.TakeOrder(now) {
			orders++
		}
	}
	if orders != 2 {
		t.Errorf("%d orders in two intervals of fetching", orders)
	}
}
