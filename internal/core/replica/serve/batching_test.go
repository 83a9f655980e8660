package serve

import "testing"

// appliedUpTo is a group that knows nothing else.
type appliedUpTo struct {
	Group
	index uint64
}

func (g *appliedUpTo) Applied() uint64 { return g.index }

func TestWritesThatQueueAtALatchShareAnEntry(t *testing.T) {
	group := &appliedUpTo{index: 6}
	l := &Leader{shard: &Shard{group: group}, front: &Front{}, last: 7}
	l.batch = []byte("a write that has come back from a worker")
	next := &latch{held: true}
	l.latches = map[string]*latch{"hot": next}
	if !l.batchDue() {
		t.Error("a write waits for the last entry, though only one other is under way")
	}
	next.waiting = make(line, 1)
	if l.batchDue() {
		t.Error("an entry leaves with one write, though more queue and the last is in flight")
	}
	group.index = 7
	if !l.batchDue() {
		t.Error("writes wait though no entry is in flight")
	}
}
