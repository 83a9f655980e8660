package serve

import (
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func changesTo(keys ...string) (changes []rows.Change) {
	for _, key := range keys {
		changes = append(changes, rows.Change{Key: []byte(key)})
	}
	return changes
}

func TestAJobConflictsWithWhatChangedWhileItRan(t *testing.T) {
	stored := rows.NewLayer()
	for _, key := range []string{"m1", "m3", "m5"} {
		stored.Set(rows.Change{Key: []byte(key), Value: []byte("v")})
	}
	var tx rows.Tx
	tx.Begin(rows.Overlay{Top: rows.NewLayer(), Base: &rows.Overlay{Top: stored, Base: rows.Empty{}}})
	tx.Get([]byte("absent"))
	tx.Put([]byte("written"), nil)
	tx.Scan(rows.Span{Lo: []byte("m"), Hi: []byte("n")}, func(key, _ []byte) bool { return string(key) != "m3" })
	touched := tx.Touched()

	for key, conflicts := range map[string]bool{"absent": true, "written": true, "m2": true, "m3": true, "m4": false, "other": false} {
		var c concurrency
		earlier := c.watch()
		c.noteChanges(changesTo("written"))
		since := c.watch()
		c.conflict(earlier, &touched)
		c.noteChanges(changesTo("unrelated", key))
		if row := c.conflict(since, &touched); (row != nil) != conflicts {
			t.Errorf("a change to %s gave the conflict %q; want one: %t", key, row, conflicts)
		}
		if len(c.changed) != 0 {
			t.Errorf("%d changes are kept with no job running", len(c.changed))
		}
	}
}

func TestWritesQueueBehindALatchInOrder(t *testing.T) {
	c := concurrency{room: &room{}}
	write := func(seq uint64, held ...string) *request {
		return &request{Request: wire.Request{Seq: seq}, rows: held}
	}
	if !c.acquire(write(1, "a")) || !c.acquire(write(2, "b")) {
		t.Fatal("free rows were not latched")
	}
	for seq := uint64(3); seq <= 5; seq++ {
		if c.acquire(write(seq, "c", "a")) {
			t.Fatalf("write %d took a row that is held", seq)
		}
	}
	if row := c.latched(changesTo("c"), nil); row != nil {
		t.Errorf("a write that waits holds %q", row)
	}

	// Write 3 needs no worker after all, and 4 does, so 5 goes on waiting.
	var resumed []uint64
	resume := func(q *request) {
		if resumed = append(resumed, q.Seq); q.Seq == 4 {
			c.acquire(q)
		}
	}
	c.unlatch([]string{"a"}, func() { c.acquire(write(1, "a")) }, resume)
	if len(resumed) != 0 {
		t.Errorf("writes %v went ahead of one that must run again", resumed)
	}
	c.unlatch([]string{"a"}, func() {}, resume)
	if !slices.Equal(resumed, []uint64{3, 4}) {
		t.Errorf("resumed %v, want [3 4]", resumed)
	}
	c.unlatch([]string{"c", "a"}, func() {}, resume)
	c.unlatch([]string{"b"}, func() {}, resume)
	if !slices.Equal(resumed, []uint64{3, 4, 5}) || len(c.latches) != 0 {
		t.Errorf("resumed %v with %d latches left, want [3 4 5] and none", resumed, len(c.latches))
	}
}
