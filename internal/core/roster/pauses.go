package roster

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// On shared hosts whole machines freeze for a few tenths of a second, while all others answer promptly. No roll
// call can tell that from a death. But a cell in which it has just happened can expect more, and a leader that
// is back in a moment is not worth the elections. So the length of false alarms puts off later verdicts.

const (
	// mostPatience still leaves the time to replace a dead leader within a second.
	mostPatience = 400 * time.Millisecond
	// Patience wears off patienceWear times slower than time passes: from the most to the least suspicion timeout in 10 s.
	patienceWear = 40
)

type pauses struct {
	// until is when patience will have worn down to zero.
	until time.Duration
}

// mayBePaused reports whether to put off the verdict on a machine that has been quiet so long.
func (r *Roster) mayBePaused(p *Peer, quiet time.Duration) bool {
	return quiet < (r.pauses.until-r.now)/patienceWear && !r.goneWithPool(p)
}

// goneWithPool reports whether the cell has been told of most of a machine's pool.
// So many do not pause or fall behind at once, but they may well be reclaimed.
func (r *Roster) goneWithPool(p *Peer) bool {
	size, missing := 0, 0
	for _, other := range r.peers {
		if other.Pool == p.Pool && !other.Gone {
			if size++; other.probe.alarm == raised {
				missing++
			}
		}
	}
	return cluster.MostOfPool(missing, size)
}

// notePause takes in the answer to a probe. Only those count that the whole cell has made, so
// that all are equally patient. A pause that no patience would have outlasted teaches nothing.
func (r *Roster) notePause(p *Peer) {
	pause := r.now - p.probe.started - min(p.probe.extra, 0)
	if p.Silent() {
		pause = r.now - p.SilentSince + p.probe.took
	}
	if p.probe.alarm == raised && pause < 2*mostPatience {
		r.pauses.until = max(r.pauses.until, r.now+min(2*pause, mostPatience)*patienceWear)
	}
}
