package gateway

import (
	"bytes"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func TestTheWordsOfACommandThatWaitsCountAsMemory(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const memory, clients, words = 2 << 20, 20, 9000
		release := make(chan struct{})
		var asked atomic.Int64
		backend := intercepted(func(call router.Call, apply applyFunc) router.Result {
			asked.Add(int64(bytes.Count(call.Body, []byte("_watch"))))
			<-release
			return apply()
		})
		dial, stop := servePipesOver(t, backend, Options{Memory: budget.Gateway{Heap: 32 * memory, Connections: 32 * memory, Commands: memory}})
		defer stop()
		var peers []*peer
		for range clients {
			peers = append(peers, dial())
			peers[len(peers)-1].write(resp.AppendCommand(nil, slices.Concat([]string{"watch"}, make([]string, words))...))
			synctest.Wait()
		}
		waited := int(asked.Load()) / words // any of which may yet find no room for its tokens
		close(release)
		for _, p := range peers {
			p.read()
		}
		if waited == 0 || waited*words*24 > memory {
			t.Errorf("%d commands waited at once", waited)
		}
		time.Sleep(time.Second) // for the connections that were refused to calm down
	})
}

// slowAddress is a listener whose connections call a function before they tell their local address.
type slowAddress struct {
	net.Listener
	before func()
}

func (l slowAddress) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return slowAddressConn{conn, l.before}, nil
}

type slowAddressConn struct {
	net.Conn
	before func()
}

func (c slowAddressConn) LocalAddr() net.Addr {
	c.before()
	return c.Conn.LocalAddr()
}

func TestClientsAreAcceptedWhileOthersAreListed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var armed atomic.Bool
	listing, release := make(chan struct{}), make(chan struct{})
	addr, _ := startOn(t, slowAddress{listener, func() {
		if armed.Swap(false) {
			close(listing)
			<-release
		}
	}}, commandtest.NewCluster(1), Options{})
	defer close(release)
	first := dial(t, addr)
	first.do("ping")
	armed.Store(true)
	first.send("client list")
	<-listing
	second := dial(t, addr)
	second.send("exists k")
	second.expect("0")
}
