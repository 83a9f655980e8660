package dispatch

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

var processStart = time.Now()

// Now reads the process's clocks, for a state machine that runs on top of a Dispatcher.
func Now() cluster.Now {
	return cluster.Now{Mono: time.Since(processStart), Wall: cluster.Millis(time.Now().UnixMilli())}
}
