package commandtest

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// watch polls for what a call waits for, until it lapses.
func (c *Cluster) watch(call router.Call, left time.Duration) {
	const pause = 2 * time.Millisecond
	id, _ := c.lockFor(call)
	s := c.shards[id]
	s.Evaluate(cluster.Millis(time.Now().UnixMilli())-s.Lead, false, call.Body)
	things := s.Last.Ready
	if s.Last.Unfinished {
		things = 0
	} else if call.Watch != wire.WatchToRead {
		things = min(things, call.Watch.Takes())
	}
	c.locks[id].Unlock()
	if things > 0 || left <= 0 || call.Watch == wire.WatchNoMore {
		call.Done(router.Result{Body: wire.AppendReady(nil, things)})
	} else {
		time.AfterFunc(pause, func() { c.watch(call, left-pause) })
	}
}
