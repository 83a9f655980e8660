package transport

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothEndsKeepToTheListenersPackets(t *testing.T) {
	for _, c := range []struct {
		boundAs         string
		mtu, low, upper int
	}{{"10.0.0.1:1", 0, 1200, DefaultMTU - headerBytes}, {"10.0.0.1:1", 9001, 8900, 9001 - headerBytes}, {"127.0.0.1:1", 0, 9001, 1 << 16}} {
		config := net.ListenConfig{Control: func(_, _ string, s syscall.RawConn) error { return limitPackets(c.boundAs, s, c.mtu) }}
		config.SetMultipathTCP(false)
		listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		dial := func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }
		for _, open := range []func() (net.Conn, error){dial, listener.Accept} {
			end, err := open()
			if err != nil {
				t.Fatal(err)
			}
			defer end.Close()
			var size int
			_ = newSocket(end).direct.raw.Control(func(fd uintptr) { size, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG) })
			if size < c.low || size > c.upper {
				t.Errorf("%+v: an end sends segments of %d bytes", c, size)
			}
		}
	}
}
