package gateway

import (
	"context"
	"errors"
	"flag"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// patient is far longer than anything here should take.
const patient = 60 * time.Second

// start serves a backend, and returns the address and a way to stop early.
func start(t testing.TB, backend Backend, o Options) (addr string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return startOn(t, listener, backend, o)
}

func startOn(t testing.TB, listener net.Listener, backend Backend, o Options) (addr string, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := Serve(ctx, listener, backend, o); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { cancel(); serving.Wait() })
	return listener.Addr().String(), cancel
}

var running = flag.String("gateway", "", "compare and benchmark the gateway at this address, DESTROYING ITS KEYS")

// target returns the gateway named by the flag, or one over a cluster in memory.
func target(t testing.TB) string {
	if *running != "" {
		return *running
	}
	addr, _ := start(t, commandtest.NewCluster(256), Options{AllowFlush: true})
	return addr
}

// peer is a client that shows replies as they are.
type peer struct {
	t testing.TB
	net.Conn
	unread []byte
}

func dial(t testing.TB, addr string) *peer {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &peer{t: t, Conn: conn}
}

func (p *peer) write(b []byte) {
	p.t.Helper()
	_ = p.SetDeadline(time.Now().Add(patient))
	if _, err := p.Write(b); err != nil {
		p.t.Fatal(err)
	}
}

// send writes commands, whose words are split at spaces, in one packet.
func (p *peer) send(commands ...string) {
	p.t.Helper()
	var b []byte
	for _, c := range commands {
		b = resp.AppendCommand(b, strings.Fields(c)...)
	}
	p.write(b)
}

func (p *peer) raw() []byte {
	p.t.Helper()
	for {
		reply, rest, err := resp.Cut(p.unread)
		if err == nil {
			p.unread = rest
			return reply
		}
		if errors.Is(err, io.ErrUnexpectedEOF) {
			var n int
			p.unread = slices.Grow(p.unread, max(len(p.unread), 4096))
			n, err = p.Read(p.unread[len(p.unread):cap(p.unread)])
			p.unread = p.unread[:len(p.unread)+n]
		}
		if err != nil {
			p.t.Fatalf("read a reply: %v, after %.100q", err, p.unread)
		}
	}
}

func (p *peer) read() resp.Value {
	p.t.Helper()
	v, _, _ := resp.Parse(p.raw())
	return v
}

func (p *peer) do(args ...string) resp.Value {
	p.t.Helper()
	p.write(resp.AppendCommand(nil, args...))
	return p.read()
}

// expect reads a reply for each text. One that starts an error need only be a prefix.
func (p *peer) expect(wants ...string) {
	p.t.Helper()
	for i, want := range wants {
		got := strings.ReplaceAll(p.read().String(), `"`, "")
		if got != want && (want[0] != '-' || !strings.HasPrefix(got, want)) {
			p.t.Fatalf("reply %d is %.200s, want %.200s", i, got, want)
		}
	}
}

func (p *peer) expectClosed() {
	p.t.Helper()
	if rest, err := io.ReadAll(p); len(rest)+len(p.unread) > 0 || err != nil {
		p.t.Fatalf("got %q and %v, want a clean close", append(p.unread, rest...), err)
	}
}

func (p *peer) named(name string) *peer {
	p.do("client", "setname", name)
	return p
}
