package transport

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A peer whose dial failed is dialled again after half the time for which it has been failing. So a
// hiccup is soon over, and a dead machine soon costs next to nothing. The wait ends early when:
//   - the peer speaks on a connection of its own,
//   - the sender has news of it (wire.Frame.ToNews), or a new address for it, or
//   - another peer is back after an outage of like length, which may have had the same cause.

const (
	// redialPause is the least time from a failed dial to the next.
	redialPause = 50 * time.Millisecond
	// redialShare, times the number of peers that are out, is the longest wait. So however many
	// they are, a process settles at about two dials a second for all of them.
	redialShare = 500 * time.Millisecond
)

// outages has the peers whose last dial failed, by routeKey. It is safe for concurrent use.
type outages struct {
	mu     sync.Mutex
	byPeer map[cluster.Contact]outage
}

type outage struct {
	addr  string
	news  uint64
	since time.Time
	// The last dial failed at failed, and the next may begin at due.
	failed, due time.Time
}

// wait returns how long it is until a peer may be dialled.
func (o *outages) wait(to cluster.Contact, news uint64, now time.Time) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	out, ok := o.byPeer[routeKey(to)]
	switch {
	case !ok || out.addr != to.Addr:
		return 0
	case out.news != news:
		return max(out.failed.Add(redialPause).Sub(now), 0)
	}
	return max(out.due.Sub(now), 0)
}

// has reports whether a peer's last dial failed.
func (o *outages) has(to cluster.Contact) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, out := o.byPeer[routeKey(to)]
	return out
}

// fail notes that a dial, which began with some news of the peer, has failed.
func (o *outages) fail(to cluster.Contact, news uint64, began, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byPeer == nil {
		o.byPeer = map[cluster.Contact]outage{}
	}
	key, out := routeKey(to), outage{addr: to.Addr, news: news, since: began, failed: now}
	if last := o.byPeer[key]; last.addr == to.Addr && last.news == news {
		out.since = last.since
	}
	o.byPeer[key] = out // for the count below
	wait := min(now.Sub(out.since)/2, time.Duration(len(o.byPeer))*redialShare)
	// Processes that lost a machine together do not dial it together.
	out.due = now.Add(max(wait/2+rand.N(wait+1), redialPause))
	o.byPeer[key] = out
}

// end notes that a peer has been reached.
func (o *outages) end(key cluster.Contact, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	ended, ok := o.byPeer[key]
	if !ok {
		return
	}
	delete(o.byPeer, key)
	for other, out := range o.byPeer {
		if now.Sub(out.since) <= 2*now.Sub(ended.since) {
			out.due = out.failed.Add(redialPause)
			o.byPeer[other] = out
		}
	}
}

// forgetUnwanted drops the peers that could have been dialled for a whole sweep, and were not.
func (o *outages) forgetUnwanted(now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for key, out := range o.byPeer {
		if now.Sub(out.due) > sweepInterval {
			delete(o.byPeer, key)
		}
	}
}
