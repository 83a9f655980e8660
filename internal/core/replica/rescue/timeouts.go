package rescue

import (
	"time"

	"github.com/spotkv/spotkv/internal/core/replica/elect"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
	"github.com/spotkv/spotkv/internal/core/roster"
)

const (
	// leadTime is the time left at which writers may be a whole share of the shard ahead of its copies: see leadsInAll.
	leadTime = 30 * time.Second
	// pauseFor is how long a survivor that is told to fetch a snapshot is sent no entries. Each lazy tick renews it.
	pauseFor = 3 * serve.LazyInterval

	// sealWait is how long parking waits for the writes in flight to be saved, once the voters that stay have them.
	sealWait = 500 * time.Millisecond
	// parkedAhead is how long before its deadline the last parking should have ended. A short queue
	// in a cell that is well starts later than roster.ParkAhead, and so changes nothing.
	parkedAhead = roster.ParkAhead - 500*time.Millisecond
	// rehearsalGap is the time between rehearsals. Nodes take them at the same moments, as they will park.
	rehearsalGap = 2 * time.Second
	// planEach is the time between two plans, for each shard that they look at. So planning takes a fixed share of the processor.
	planEach = 200 * time.Microsecond

	// stalledAfter is how long no shard may have got its first copy, before the others cease to wait for those.
	stalledAfter = 2 * time.Second
	// firstCopiesGap is the least time between two counts of the bytes that await a first copy, each of which visits every replica.
	// Counts that are over firstCopiesStale apart show no pace, since a shard that needs them asks in each upkeep.
	firstCopiesGap, firstCopiesStale = serve.LazyInterval, 3 * serve.SlowInterval
	// copyGap is how long each further salvaged copy waits, so that every shard's first has found its room before.
	copyGap = time.Second
	// voterOrderGap is about the time between two of a node's orders to voters.
	voterOrderGap = 30 * time.Millisecond
	// busyFor is how long a machine's answer that it is busy holds without another.
	busyFor = 2 * time.Second
	// questionEvery is how often a member that outlasts its shard's majority makes sure of a quiet leader.
	questionEvery = 4 * time.Second
	// wordHolds is how long a leaderless replica's question, or the answer to it, holds. It asks about every elect.StrayAfter.
	wordHolds = 2 * elect.StrayAfter
	// spareOrderInterval is the least time between two orders for a spare.
	// Thousands of shards may repeat theirs for hours, so they sleep until upkeep.
	spareOrderInterval = 3 * move.OrderInterval
)
