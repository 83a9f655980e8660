package router

// A call is in up to five queues at once, each through a link of its own.
type linkKind uint8

const (
	ageLink     linkKind = iota // every unfinished read or write, oldest first
	writeLink                   // a shard's unfinished writes, oldest first
	windowLink                  // the calls in a cell's window, oldest first
	placeLink                   // the calls that await one peer, or wait in one lane, at one fence or for the window
	attemptLink                 // a shard's calls that await a peer, in the order sent
	linkKinds
)

type link struct{ prev, next *call }

// queue is a list of calls that allocates nothing.
type queue struct {
	first, last *call
	len         int
}

func (q *queue) push(kind linkKind, c *call) {
	c.links[kind] = link{prev: q.last}
	if q.last == nil {
		q.first = c
	} else {
		q.last.links[kind].next = c
	}
	q.last = c
	q.len++
}

func (q *queue) remove(kind linkKind, c *call) {
	l := c.links[kind]
	q.len--
	if l.prev == nil {
		q.first = l.next
	} else {
		l.prev.links[kind].next = l.next
	}
	if l.next == nil {
		q.last = l.prev
	} else {
		l.next.links[kind].prev = l.prev
	}
}
