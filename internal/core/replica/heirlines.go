package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/move"
)

// Orders that are sent faster than a link or a processor takes them queue before the pings, until the machines take each
// other for dead and nothing is fetched. So a node's orders for a machine wait here, where a later one replaces an earlier.
// They go in batches. Each waits until the one before has been read, and as long again, which leaves time for the copies.

// orderBatch is several times the copies that a machine can fetch in those two round trips, so it never lacks work.
const orderBatch = 32

// heirLine has the orders that wait for one machine.
type heirLine struct {
	to     cluster.NodeID
	opened time.Duration
	// firsts are for copies that the machine may not have queued yet, of shards that have no other. They go before the rest.
	firsts, rest []*reminder
	// sent is when the batch left that is still unread, or zero. Trip is how long the last took, and next when another may go.
	sent, trip, next time.Duration
}

type heirLines []*heirLine

func (lines *heirLines) add(r *reminder, now time.Duration) {
	i := slices.IndexFunc(*lines, func(l *heirLine) bool { return l.to == r.to })
	if i < 0 {
		i, *lines = len(*lines), append(*lines, &heirLine{to: r.to, opened: now})
	}
	l, queued := (*lines)[i], r.first != 0 && (!r.order.Led || r.last-r.first >= move.OfferTime)
	if r.lined = true; r.order.Urgency.Safe == 0 && !queued {
		l.firsts = append(l.firsts, r)
	} else {
		l.rest = append(l.rest, r)
	}
}

// flush sends the batches that may go. It returns when to call it next.
func (lines *heirLines) flush(h *Host) time.Duration {
	wake := never
	*lines = slices.DeleteFunc(*lines, func(l *heirLine) bool {
		p := h.Roster.Get(l.to)
		if p.Silent() {
			l.sent = 0
		} else if l.sent != 0 && p.HasRead(l.sent) {
			l.sent, l.trip = 0, h.now-l.sent
			l.next = h.now + min(l.trip, heirGap)
		}
		if l.sent == 0 && h.now >= l.next {
			l.sendBatch(h)
		}
		empty := len(l.firsts)+len(l.rest) == 0
		if l.sent == 0 && !empty {
			wake = min(wake, l.next)
		}
		return empty && h.now > max(l.sent, l.next)+mostReminderGap
	})
	return wake
}

func (l *heirLine) sendBatch(h *Host) {
	p, room := h.Roster.Get(l.to), orderBatch
	round := min(2*l.trip*time.Duration(len(h.ordered))/orderBatch, mostReminderGap)
	for _, line := range [...]*[]*reminder{&l.firsts, &l.rest} {
		for ; len(*line) > 0 && room > 0; *line = (*line)[1:] {
			next := (*line)[0]
			r, order := h.Replica(next.order.Shard), *next.order
			if next.lined = false; next.withdrawn || p.Silent() || r == nil || !slices.Contains(r.salvage.reminders, next) {
				continue
			}
			if order.Every = round + move.OrderInterval; !order.Led {
				order.Every += reminderGap(h)
			}
			order.Late = order.Led && h.backlog.late && h.now-l.opened >= move.OfferTime // leaders have the first use of a new machine
			h.Out.Control(p.Contact(), &order)
			next.note(h.now)
			room--
		}
	}
	if room < orderBatch {
		h.Roster.Ping(p)
		l.sent = h.now
	}
}
