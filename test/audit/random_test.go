package audit

import (
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
)

// One seed decides every random choice. Clients race for the draws, so it repeats a run's first choices, and not its course.
var (
	seed   = chooseSeed()
	random = rand.New(&sharedSource{source: rand.NewPCG(seed, 0)})
)

func chooseSeed() uint64 {
	if given, err := strconv.ParseUint(os.Getenv("SPOTKV_AUDIT_SEED"), 10, 64); err == nil {
		return given
	}
	return uint64(rand.Uint32())
}

type sharedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *sharedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

func below[T ~int | ~int64](n T) T { return T(random.Int64N(int64(n))) }
