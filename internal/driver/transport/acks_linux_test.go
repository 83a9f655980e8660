package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAConnectionThatHasPausedDelaysItsAcknowledgementsAgain(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func() *conn {
		tcp, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { tcp.Close() })
		return &conn{socket: newSocket(tcp)}
	}
	quick := func(c *conn) (on int) {
		_ = c.socket.direct.raw.Control(func(fd uintptr) { on, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK) })
		return on
	}
	var acks ackDelays
	paused, other := dial(), dial()
	acks.heard(paused)
	before := quick(paused)
	time.Sleep(ackPause)
	if acks.heard(other); before != 1 || quick(paused) != 0 || len(acks.queue) != 1 {
		t.Errorf("TCP_QUICKACK went from %d to %d, and %d connections are queued", before, quick(paused), len(acks.queue))
	}
}
