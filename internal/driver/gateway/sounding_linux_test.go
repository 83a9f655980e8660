package gateway

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestASoundedClientsSilenceShowsAndEndsNothing(t *testing.T) {
	t.Parallel()
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := (&net.Dialer{KeepAlive: -1}).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	defer sound(socket)()
	for seen := trafficOf(socket); seen.Quiet-seen.Unheard < time.Second/2; seen = trafficOf(socket) {
		if time.Sleep(50 * time.Millisecond); seen.Quiet > time.Minute {
			t.Fatal("its kernel was never asked")
		}
	}
	// No packet has so high a TTL, so the client's kernel drops them all.
	onSocket(client, func(fd int) { err = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 255) })
	if err != nil {
		t.Fatal(err)
	}
	for seen := trafficOf(socket); seen.Unheard < 4*time.Second; seen = trafficOf(socket) {
		if time.Sleep(50 * time.Millisecond); seen.Closed || seen.Quiet > time.Minute {
			t.Fatalf("the cut does not show as a silence: %+v", seen)
		}
	}
}
