package roster

import "time"

// A node pings one silent machine in each recallGap, however many there are, and recallBurst
// at once after a calm. One that is back usually speaks first, and is then pinged at once.
const recallGap, recallBurst = 200 * time.Millisecond, 8

// recall pings the silent machines that are due, longest overdue first, as far as that pace allows.
func (r *Roster) recall() {
	for {
		var first *Peer
		for _, p := range r.known {
			if p.Silent() && !p.Fenced && (first == nil || p.probe.nextPing < first.probe.nextPing) {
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
