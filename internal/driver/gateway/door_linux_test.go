package gateway

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/conn"
)

// The connections are all in the kernel's queue when the gateway starts, as if it had fallen behind.
func TestAbandonedConnectionsAreClosedUnread(t *testing.T) {
	const crowd = 100
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := listener.Addr().String()
	oldest := dial(t, addr)
	oldest.send("ping")
	for range crowd {
		gone := dial(t, addr)
		gone.send("incr k")
		gone.Close()
	}
	time.Sleep(2 * conn.FreshFor)
	newest := dial(t, addr)
	startOn(t, listener, commandtest.NewCluster(4), Options{})
	oldest.expect("+PONG")
	// Ids go to the connections that are opened.
	if id := newest.do("client", "id").String(); id != "2" {
		t.Errorf("the newest has the id %s", id)
	}
	newest.send("exists k")
	newest.expect("0")
}

func TestAnIdleClientHasNoGoroutine(t *testing.T) {
	const clients = 500
	addr, _ := start(t, commandtest.NewCluster(4), Options{})
	before := runtime.NumGoroutine()
	for range clients {
		dial(t, addr).do("ping")
	}
	if more := runtime.NumGoroutine() - before; more > clients/2 {
		t.Errorf("%d clients take %d goroutines", clients, more)
	}
}
