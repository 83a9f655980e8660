package gateway

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
)

func TestFewCommandsAskEveryShardAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var calls atomic.Int64
		release := make(chan struct{})
		backend := intercepted(func(_ router.Call, apply applyFunc) router.Result {
			calls.Add(1)
			<-release
			return apply()
		})
		dial, stop := servePipesOver(t, backend, Options{})
		defer stop()
		var peers []*peer
		for range 100 {
			peers = append(peers, dial())
			peers[len(peers)-1].send("dbsize")
		}
		if synctest.Wait(); calls.Load() > 16*int64(backend.Spec().Shards) {
			t.Errorf("%d calls are in flight", calls.Load())
		}
		close(release)
		for _, p := range peers {
			p.expect("0")
		}
	})
}

func TestScansAreRefusedRatherThanPassTheBudget(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const memory, keys, clients = 8 << 20, 10_000, 30
		backend := intercepted(func(_ router.Call, apply applyFunc) router.Result {
			time.Sleep(time.Millisecond) // so that all go in step
			return apply()
		})
		dial, stop := servePipesOver(t, backend, Options{Memory: budget.Gateway{Heap: 4 * memory, Connections: memory, Commands: memory}})
		defer stop()
		p := dial()
		for i := 0; i < keys; i += 100 {
			mset := []string{"mset"}
			for j := range 100 {
				mset = append(mset, fmt.Sprint("{t}", strings.Repeat("k", 100), i+j), "v")
			}
			p.do(mset...)
		}
		var served, refused atomic.Int64
		var scanners sync.WaitGroup
		for range clients {
			scanner := dial()
			scanners.Go(func() {
				if v := scanner.do("scan", "0"); v.Err() == nil && len(v.Items[1].Items) == keys {
					served.Add(1)
				} else if strings.Contains(v.String(), "NOTAPPLIED") {
					refused.Add(1)
				}
			})
		}
		// Each page has over 1 MB.
		if scanners.Wait(); served.Load() == 0 || served.Load() > memory>>20 || served.Load()+refused.Load() != clients {
			t.Errorf("%d were served, and %d refused", served.Load(), refused.Load())
		}
		if synctest.Wait(); p.infoField("mem_clients_normal") != 0 {
			t.Error("memory is still counted")
		}
	})
}
