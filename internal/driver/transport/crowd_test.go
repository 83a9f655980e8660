package transport

import (
	"runtime"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func heapBytes() int {
	runtime.GC()
	runtime.GC() // pools take two
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A node has a connection from each of a thousand gateways, and each gateway one to every node.
func TestAnIdleConnectionHoldsLittleAfterLargeFrames(t *testing.T) {
	const gateways, limit = 100, 24 << 10
	secret, body := secretFile(t), make([]byte, 200<<10)
	node := newEnd(t, 1, "127.0.0.1:0", secret)
	var crowd []*end
	for i := range gateways {
		crowd = append(crowd, newEnd(t, cluster.NodeID(2+i), "", secret))
	}
	before := heapBytes()
	for _, gateway := range crowd {
		gateway.say(node.contact, 0, body)
		node.hear(t)
		node.say(gateway.contact, 0, body)
		gateway.hear(t)
	}
	each := (heapBytes() - before) / (2 * gateways)
	if t.Logf("each end holds %d bytes of heap", each); each > limit {
		t.Errorf("that is over %d", limit)
	}
	runtime.KeepAlive(crowd)
}
