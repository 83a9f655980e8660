// Package window sizes how many leadership transfers or parkings a node runs at once.
//
// Each is a few round trips and syncs, which all that run together share. So with a fixed
// number, slow disks or processors that wake late would cut the pace in proportion.
package window

import "time"

// TooSlow is how long a job may take and still widen the window. A leader that commits nothing for as long steps down.
const TooSlow = 3 * time.Second

// Window is how many more jobs than usual run at once.
type Window int

// Note takes in a job that has ended. The window widens while the jobs that wait would need over half of the
// time left, unless jobs already take so long that more at once might all be half done at the deadline.
func (w *Window) Note(took time.Duration, usual, waiting int, left time.Duration) {
	needed := took * time.Duration(waiting) / time.Duration(w.Over(usual))
	if needed > left/2 && took < min(TooSlow, left) {
		*w++
	} else if *w > 0 {
		*w--
	}
}

// Over returns how many jobs may run at once, given the usual number.
func (w *Window) Over(usual int) int { return usual + int(*w) }
