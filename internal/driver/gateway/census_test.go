package gateway

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestAHugeClusterIsCountedOnceAMinute(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var calls atomic.Int64
		backend := commandtest.NewCluster(hugeShards + 1)
		backend.Intercept = func(_ router.Call, apply applyFunc) router.Result {
			calls.Add(1)
			return apply()
		}
		near, far := net.Pipe()
		defer near.Close()
		l := &pipes{make(chan net.Conn, 1), t.Context()}
		l.conns <- far
		go func() { _ = Serve(t.Context(), l, backend, Options{}) }()
		p := &peer{t: t, Conn: near}
		p.send("set a 1", "dbsize", "set b 1", "dbsize", "info keyspace")
		if p.expect("+OK", "1", "+OK", "1", "-ERR INFO keyspace"); calls.Load() != hugeShards+3 {
			t.Errorf("%d calls", calls.Load())
		}
		time.Sleep(countRest)
		p.send("dbsize")
		p.expect("2")
	})
}
