package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// pipes is a listener whose connections buffer nothing, and whose deadlines follow a test's clock.
type pipes struct {
	conns  chan net.Conn
	closed context.Context
}

func (*pipes) Addr() net.Addr { return &net.UnixAddr{} }
func (*pipes) Close() error   { return nil }

func (l *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

const (
	slowReaderMemory = 8 << 20
	largeValueBytes  = 1 << 20
)

// servePipes starts a gateway that holds the key "large", and returns a way to dial it.
func servePipes(t *testing.T) func() *peer {
	l := &pipes{make(chan net.Conn), t.Context()}
	backend := intercepted(func(_ router.Call, apply applyFunc) router.Result {
		time.Sleep(time.Millisecond) // so that many calls are under way before any reply shows its size
		return apply()
	})
	go func() {
		memory := budget.Gateway{Heap: 4 * slowReaderMemory, Connections: slowReaderMemory, Commands: slowReaderMemory}
		if err := Serve(t.Context(), l, backend, Options{Memory: memory}); err != nil {
			t.Error(err)
		}
	}()
	dial := func() *peer {
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close() })
		l.conns <- far
		return &peer{t: t, Conn: near}
	}
	dial().do("set", "large", strings.Repeat("v", largeValueBytes))
	return dial
}

func TestClientsThatNeverReadLeaveRoomForOthers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const clients, asked = 40, 10
		dial := servePipes(t)
		var deaf []*peer
		for i := range clients {
			deaf = append(deaf, dial())
			deaf[i].send(slices.Repeat([]string{"get large"}, asked)...)
		}
		time.Sleep(time.Second)
		other := dial()
		other.send("set small 1", "get small")
		other.expect("+OK", "$1")
		if held := other.infoField("mem_clients_normal"); held < slowReaderMemory/2 || held > slowReaderMemory {
			t.Fatalf("the gateway holds %d bytes, want from half to all of %d", held, slowReaderMemory)
		}
		refused := 0
		for _, p := range deaf {
			for range asked {
				if v := p.read(); v.Kind == resp.Failure && strings.HasPrefix(string(v.Text), "NOTAPPLIED") {
					refused++
				} else if len(v.Text) != largeValueBytes {
					t.Fatalf("got %.100s", v)
				}
			}
		}
		synctest.Wait()
		if held := other.infoField("mem_clients_normal"); refused == 0 || held != 0 {
			t.Errorf("%d reads were refused, and %d bytes are still held", refused, held)
		}
	})
}

func TestOnlyAClientThatStopsReadingIsDropped(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dial := servePipes(t)
		slow, stopped := dial(), dial()
		slow.send("get large")
		stopped.send("get large")
		_ = errors.Join(slow.SetDeadline(time.Time{}), stopped.SetDeadline(time.Time{}))
		for range largeValueBytes / writeBytes {
			time.Sleep(clientTimeout - time.Second)
			if _, err := io.CopyN(io.Discard, slow, writeBytes); err != nil {
				t.Fatalf("the client that reads slowly: %v", err)
			}
		}
		if n, err := stopped.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the client that stopped could still read %d bytes: %v", n, err)
		}
		slow.Close()
		synctest.Wait()
		if held := dial().infoField("mem_clients_normal"); held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	})
}

func TestAFewSlowClientsDoNotKeepOthersRefused(t *testing.T) {
	large := strings.Repeat("v", largeValueBytes)
	for name, hoard := range map[string]func(p *peer){
		"replies that are not read": func(p *peer) { p.send("get large") },
		"a transaction that is left open": func(p *peer) {
			p.do("multi")
			p.do("set", "k", large)
		},
		"a command that is not finished": func(p *peer) { p.write(resp.AppendCommand(nil, "set", "k", large)[:largeValueBytes]) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				dial := servePipes(t)
				other, slow := dial(), 0
				for ; other.do("set", "page", large[:2*lightBytes]).Err() == nil; slow++ {
					if slow > 8 {
						t.Fatal("memory is not short")
					}
					time.Sleep(hoardTime / 20)
					hoard(dial())
					time.Sleep(hoardTime / 20)
				}
				time.Sleep(hoardTime)
				if v := other.do("set", "page", large); v.Err() != nil {
					t.Errorf("beside %d slow clients: %v", slow, v)
				}
				// One was enough to drop. The others are the two that set the pages.
				if left := other.infoField("connected_clients") - 2; left != slow-1 {
					t.Errorf("%d of %d slow clients are left", left, slow)
				}
			})
		})
	}
}
