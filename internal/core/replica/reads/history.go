package reads

// History says when a replica applied its latest entries, by the count in its node's frames (wire.Header.Applied).
// A gateway learns from it whether a value is older than its read. The zero value knows of no entry.
type History struct {
	// points is a ring, whose oldest is at next.
	points [historyLen]point
	next   uint8
}

// historyLen covers the entries that a busy shard applies between two frames to one gateway. For an older entry, the oldest point stands in.
const historyLen = 8

type point struct{ index, count uint64 }

// Note takes in that the replica had applied its log up to an index when the node's count was reached.
func (h *History) Note(index, count uint64) {
	h.points[h.next] = point{index, count}
	h.next = (h.next + 1) % historyLen
}

// CountAt returns the lowest count by which an entry is known to have been applied, or zero.
func (h *History) CountAt(index uint64) uint64 {
	for i := range uint8(historyLen) {
		p := h.points[(h.next+i)%historyLen]
		if p.count != 0 && p.index >= index {
			return p.count
		}
	}
	return 0
}
