package replication

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
	"github.com/spotkv/spotkv/internal/core/replica/wal"
)

// Two waits follow the cell's round trips, and so are no constants: see Node.HedgeAfter and Leader.retryDue.
const (
	// BehindAfter is how long a follower may owe an answer and still count as caught up.
	BehindAfter = time.Second
	// SilenceBorne is how long the log is kept for a member that has fallen silent, or stores nothing.
	SilenceBorne = 10 * time.Second
	// mostRetryBackoff bounds what a follower's long silence adds to the wait between two retries.
	mostRetryBackoff = time.Second

	// asyncDelay is the longest that an asynchronous entry and its acknowledgement may wait, for two frames
	// and a sync. A relayed entry waits for one frame more.
	asyncDelay = 2*wire.RideWait + wal.MostWait
	// directFor is how long a follower is sent its entries directly after a relay has failed it.
	directFor = 10 * time.Second

	// mostQueueAge is how long an entry may be on its way before no write is put behind it.
	// A request waits no longer than that.
	mostQueueAge = serve.WaitFor
	// mostQueueTime is the longest that a shard's queue may need on the links. It is half of the shortest notice.
	mostQueueTime = 15 * time.Second
	// mostFlightTime is the longest that all of a node's flights may need on a thin link.
	mostFlightTime = mostQueueTime / 2
	// lastWrites is the length of the queue that parking can still afford when it begins.
	lastWrites = 200 * time.Millisecond
)
