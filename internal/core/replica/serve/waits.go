package serve

import "time"

// sampleGap bounds the sample of waits, however busy the node is.
const sampleGap = 5 * time.Millisecond

// waits is a sample of how long requests have waited here: for a quorum, a disk or a worker.
// Those that were answered in the step in which they came say nothing, and are left out.
type waits struct {
	sample []time.Duration
	// next is the earliest arrival to sample. Going by arrivals, a stall weighs as much as it lasted.
	next time.Duration
}

func (w *waits) note(arrived, now time.Duration) {
	if now > arrived && arrived >= w.next {
		w.sample, w.next = append(w.sample, now-arrived), arrived+sampleGap
	}
}

// TakeWaits returns the sample since it was last called. That is valid until the next call to the host.
func (f *Front) TakeWaits() []time.Duration {
	sample := f.waits.sample
	f.waits.sample = sample[:0]
	return sample
}
