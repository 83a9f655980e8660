package transport

import (
	"net"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/driver/poller"
)

// The kernel begins to stamp datagrams a moment after it is asked to, and until then stamps them as they are read.
func TestADatagramIsTimedByItsArrivalAndNotByItsReading(t *testing.T) {
	opened, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	at := opened.LocalAddr().(*net.UDPAddr)
	_ = opened.Close()
	socket, err := listenDatagrams(at)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.close()
	socket.queue(append(socket.room(), 1), new(sockaddrOf(at.AddrPort())))
	time.Sleep(500 * time.Millisecond)
	sent := poller.Now()
	socket.flush()
	time.Sleep(100 * time.Millisecond)
	read := poller.Now()
	arrivals := make(chan time.Duration, 1)
	go socket.receive(func(_ []byte, _ *sockaddr, arrived time.Duration) { arrivals <- arrived })
	if arrived := <-arrivals; arrived < sent-time.Millisecond || arrived >= read {
		t.Errorf("it was sent at %v and read after %v, and is said to have arrived at %v", sent, read, arrived)
	}
}
