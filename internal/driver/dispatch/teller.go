package dispatch

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/core/router"
)

const (
	// A step that ends busyResults calls or more has them told by other goroutines, resultsEach to one.
	busyResults, resultsEach = 16, 64
	// maxUntoldBytes bounds the replies that wait for those. Beyond it the router tells callers itself,
	// and so takes in no more replies than they have counted against their own budgets.
	maxUntoldBytes = 4 << 20
)

// teller tells callers how their calls ended. A gateway then does more for each than the router
// did, so a busy router leaves that to the other processors. Its methods belong to the loop.
type teller struct {
	ended       []router.Ended
	untoldBytes atomic.Int64
	running     sync.WaitGroup
}

func (t *teller) add(e router.Ended) { t.ended = append(t.ended, e) }

func (t *teller) endStep() {
	spread := len(t.ended) >= busyResults && hasSpareProcessors()
	for some := range slices.Chunk(t.ended, resultsEach) {
		if bytes := replyBytes(some); spread && t.untoldBytes.Load()+bytes <= maxUntoldBytes {
			t.handOff(slices.Clone(some), bytes)
		} else {
			tell(some)
		}
	}
	clear(t.ended)
	t.ended = t.ended[:0]
}

func (t *teller) handOff(ended []router.Ended, bytes int64) {
	t.untoldBytes.Add(bytes)
	t.running.Go(func() {
		tell(ended)
		t.untoldBytes.Add(-bytes)
	})
}

// close returns once every caller has been told.
func (t *teller) close() {
	t.endStep()
	t.running.Wait()
}

func replyBytes(ended []router.Ended) (bytes int64) {
	for _, e := range ended {
		bytes += int64(len(e.Result.Body))
	}
	return bytes
}

func tell(ended []router.Ended) {
	for _, e := range ended {
		e.Tell()
	}
}
