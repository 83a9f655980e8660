package txn

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// Its own evaluator may go by older rules than the nodes', such as on what fails a whole transaction.
func TestAGatewayThatIsOlderThanItsClusterLeavesCommandsToANode(t *testing.T) {
	for format, wantsNode := range map[cluster.Format]bool{cluster.BuildFormats.Newest: false, cluster.BuildFormats.Newest + 1: true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 8)
			w.local.evaluator = command.NewEvaluator(script.New)
			k := w.keysApart(2)
			w.want(one("set", k[0], "v"), `+"OK"`)
			w.cluster.Shard(w.shardOf(k[0])).Format = format
			var askedNode atomic.Bool
			w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
				if bytes.Contains(call.Body, []byte("_run")) {
					askedNode.Store(true)
				}
				return false, nil
			}
			w.pipeline(one("rename", k[0], k[1]))
			if askedNode.Load() != wantsNode {
				t.Errorf("in format %d, whether a node was asked to run it is %t", format, askedNode.Load())
			}
			w.settled()
		})
	}
}
