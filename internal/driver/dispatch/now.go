package dispatch

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

var processStart = time.Now()

// Now reads the process's clocks, for a state machine that runs on top of a Dispatcher.
func Now() cluster.Now {
	now := time.Now()
	return cluster.Now{Mono: now.Sub(processStart), Wall: cluster.Millis(now.UnixMilli())}
}
