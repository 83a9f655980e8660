package replica

import "time"

// window is how many more handovers or parkings than usual a node runs at once. Each is a few round trips and syncs,
// which all that run together share. So with a fixed number, slow disks or processors that wake late would cut the pace in proportion.
type window int

// note takes in one that has ended. The window widens while those that wait would need over half of the
// time left, unless they already take so long that more at once might all be half done at the deadline.
func (w *window) note(took time.Duration, usual, waiting int, left time.Duration) {
	if needed := took * time.Duration(waiting) / time.Duration(w.over(usual)); needed > left/2 && took < min(stuckAfter, left) {
		*w++
	} else if *w > 0 {
		*w--
	}
}

func (w *window) over(usual int) int { return usual + int(*w) }
