package dedup

import (
	"fmt"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

func add(table *Table, session cluster.NodeID, seq, floor uint64, deadline cluster.Millis) {
	table.Add(Record{Session: session, Seq: seq, Floor: floor, Deadline: deadline, Reply: fmt.Append(nil, "r", seq)}, 100+seq)
}

func wantRecall(t *testing.T, table *Table, session cluster.NodeID, seq uint64, want string) {
	t.Helper()
	got := "new"
	if known, abandoned := table.Recall(session, seq); known != nil {
		got = fmt.Sprintf("%s at %d", known.Reply, known.Index)
	} else if abandoned {
		got = "abandoned"
	}
	if got != want {
		t.Errorf("write %d of session %d is %q, want %q", seq, uint64(session), got, want)
	}
}

func wantOutcomes(t *testing.T, table *Table, n int) {
	t.Helper()
	if want := n * (outcomeOverhead + 2); table.Memory() != want {
		t.Errorf("the table takes %d bytes, want %d for %d outcomes", table.Memory(), want, n)
	}
}

func TestAWriteIsRememberedUntilTheFloorPassesIt(t *testing.T) {
	var table Table
	wantRecall(t, &table, 1, 5, "new")
	add(&table, 1, 5, 3, 10)
	add(&table, 1, 4, 2, 10) // overtaken, and with an older floor
	for seq, want := range map[uint64]string{2: "abandoned", 3: "new", 4: "r4 at 104", 5: "r5 at 105", 6: "new"} {
		wantRecall(t, &table, 1, seq, want)
	}
	wantRecall(t, &table, 2, 5, "new")
	wantOutcomes(t, &table, 2)
	add(&table, 1, 7, 6, 10)
	for seq, want := range map[uint64]string{4: "abandoned", 5: "abandoned", 6: "new", 7: "r7 at 107"} {
		wantRecall(t, &table, 1, seq, want)
	}
	wantOutcomes(t, &table, 1)
}

// A write is still taken at its deadline, so it must still be remembered then.
func TestASessionOutlivesItsLatestDeadline(t *testing.T) {
	var table Table
	add(&table, 1, 1, 1, 20)
	add(&table, 1, 2, 1, 10)
	add(&table, 2, 1, 1, 30)
	if table.AnyExpired(20) || !table.AnyExpired(21) {
		t.Error("the first session must expire just after 20")
	}
	table.Expire(20)
	wantRecall(t, &table, 1, 1, "r1 at 101")
	table.Expire(21)
	wantRecall(t, &table, 1, 1, "new")
	wantRecall(t, &table, 2, 1, "r1 at 101")
	wantOutcomes(t, &table, 1)
}

func TestACloneChangesApart(t *testing.T) {
	var table Table
	add(&table, 1, 1, 1, 10)
	clone := table.Clone()
	add(&clone, 1, 2, 2, 10)
	add(&clone, 2, 1, 1, 10)
	wantRecall(t, &table, 1, 1, "r1 at 101")
	wantRecall(t, &table, 1, 2, "new")
	wantRecall(t, &table, 2, 1, "new")
	wantOutcomes(t, &clone, 2)
}

func TestAStoredTableComesBack(t *testing.T) {
	var table, read Table
	add(&table, 1, 5, 3, 10)
	if err := codec.Unmarshal(codec.Marshal(&table), &read); err != nil || !read.Restore() {
		t.Fatalf("the table does not decode: %v", err)
	}
	wantRecall(t, &read, 1, 5, "r5 at 105")
	wantRecall(t, &read, 1, 2, "abandoned")
	wantOutcomes(t, &read, 1)
	if malformed := (Table{Sessions: map[cluster.NodeID]*Session{1: nil}}); malformed.Restore() {
		t.Error("a table with an empty session was taken")
	}
}
