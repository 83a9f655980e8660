package gateway

import (
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/conn"
)

// The limits of package conn that these tests meet from outside.
const (
	window, runOps, busyCalls        = 1024, 256, router.MaxCalls / 4
	connectionBytes, aheadBytes      = 64 << 20, 4 << 20
	lightBytes, leanBytes, bulkBytes = 64 << 10, 32 << 10, 4 << 10
	smallBursts, largeBursts         = 8, 256
	hugeShards, countRest            = 16_384, time.Minute
	restTime, probeSlack             = 250 * time.Millisecond, time.Millisecond
	leastRest, mostRest              = 20 * time.Millisecond, time.Second
	jamTime, hoardTime, answerTime   = 5 * time.Second, 2 * time.Second, time.Second

	clientTimeout, drainLimit, freshFor = conn.ClientTimeout, conn.DrainLimit, conn.FreshFor
)
