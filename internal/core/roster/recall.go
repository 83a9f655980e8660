package roster

import "time"

// A node pings one silent machine in each recallGap, however many there are, and recallBurst
// at once after a calm. One that is back usually speaks first, and is then pinged at once.
const recallGap, recallBurst = 200 * time.Millisecond, 8

// recall pings the silent machines that are due, as far as that pace allows.
func (r *Roster) recall() {
	for {
		var first *Peer
		for _, p := range r.known {
			if p.Silent() && !p.Fenced && (first == nil || r.recallUrgency(p) > r.recallUrgency(first)) {
				first = p
			}
		}
		if first == nil {
			return
		}
		if due := max(first.probe.nextPing, r.recallsSpent-(recallBurst-1)*recallGap); r.now < due {
			if due-r.now < WatchInterval/2 { // or it can share the next watch's wake-up
				r.wake = min(r.wake, due)
			}
			return
		}
		r.recallsSpent = max(r.recallsSpent, r.now) + recallGap
		r.recallNow(first)
	}
}

// recallUrgency returns for what share of its silence a machine has been due. So one that has only paused does not
// wait behind all the machines of a lost pool. Until it is due the figure is negative, and higher the sooner that is.
func (r *Roster) recallUrgency(p *Peer) float64 {
	overdue := r.now - p.probe.nextPing
	if overdue < 0 {
		return float64(overdue)
	}
	return float64(overdue) / float64(r.now-p.SilentSince+1)
}

// recallNow pings a silent machine, which is then due ever less often.
func (r *Roster) recallNow(p *Peer) {
	if p.Fenced {
		return
	}
	longest := time.Second
	if p.Gone {
		longest = 10 * time.Second
	}
	r.Ping(p)
	p.probe.nextPing = r.now + min(max(r.SuspicionTimeout(), r.now-p.SilentSince), longest)
}

// recallMore follows a machine's return. Those that were cut off with it are probably back too.
func (r *Roster) recallMore() { r.recallsSpent, r.wake = 0, r.now }
