package roster

import (
	"slices"
	"time"
)

// A machine that does not answer may be dead, or this node may be the one that is cut off. If
// the silent were dropped, the few on its side would pass for the whole cell, and decide its
// date. If they never were, the dead would. So they count until there is a sign that this side
// is the cell: most of the table answers, or every shard has a leader and a majority here.

const (
	// forgetAfter is how long a silent machine counts in any case, and one that is Gone stays in the table.
	forgetAfter = 10 * time.Minute
	// maxGone bounds the machines that are kept for lack of such a sign. They outnumber any cell.
	maxGone = 512
)

// Clocks returns how many machines have a say in the date, this one included. Served means that every shard serves.
func (r *Roster) Clocks(served bool) (machines int) {
	for _, p := range r.peers {
		if !p.Fenced && (!served || !r.silentFor(p, forgetAfter)) {
			machines++
		}
	}
	return machines
}

// Majority returns how many are most of the machines that have not been given up.
func (r *Roster) Majority() int {
	machines := 0
	for _, p := range r.peers {
		if !p.Gone && !p.Fenced {
			machines++
		}
	}
	return machines/2 + 1
}

func (r *Roster) silentFor(p *Peer, d time.Duration) bool {
	return p.Silent() && r.now-p.SilentSince > d
}

// forget goes by the table alone.
func (r *Roster) forget() { r.Forget(false) }

// Forget drops the machines that were given up long ago. Served means that every shard
// serves. Those that said that they would leave need no sign.
func (r *Roster) Forget(served bool) {
	absent, known, gone := 0, 0, 0
	for _, p := range r.peers {
		if !p.Fenced && !p.departed() {
			if known++; p.Silent() {
				absent++
			}
			if p.Gone {
				gone++
			}
		}
	}
	isCell := 2*absent < known || served
	r.peers = slices.DeleteFunc(r.peers, func(p *Peer) bool {
		if !p.Gone || p.Fenced || !r.silentFor(p, forgetAfter) || r.awaited(&p.Machine) {
			return false
		}
		if !isCell && !p.departed() {
			if gone <= maxGone {
				return false
			}
			gone--
		}
		delete(r.byID, p.ID)
		r.known = slices.DeleteFunc(r.known, func(other *Peer) bool { return other == p })
		clear(r.past) // only a whole list tells a gateway to forget it too
		return true
	})
}
