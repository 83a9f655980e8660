package gateway

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// corked keeps what is written while it is shut, so that a test decides how records fall into packets.
type corked struct {
	net.Conn
	shut bool
	kept []byte
}

func (c *corked) Write(b []byte) (int, error) {
	if !c.shut {
		return c.Conn.Write(b)
	}
	c.kept = append(c.kept, b...)
	return len(b), nil
}

// startSecured returns a gateway's address, and a way to connect a client that has had its first reply.
func startSecured(t *testing.T) (addr string, connect func() (*peer, *corked)) {
	return startSecuredOver(t, commandtest.NewCluster(4))
}

func startSecuredOver(t *testing.T, backend Backend) (addr string, connect func() (*peer, *corked)) {
	issuer := httptest.NewTLSServer(nil) // for its certificate
	t.Cleanup(issuer.Close)
	addr, _ = start(t, backend, Options{TLS: &tls.Config{Certificates: issuer.TLS.Certificates}})
	return addr, func() (*peer, *corked) {
		p := dial(t, addr)
		beneath := &corked{Conn: p.Conn}
		p.Conn = tls.Client(beneath, &tls.Config{ServerName: "127.0.0.1", RootCAs: issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs})
		p.send("ping")
		p.expect("+PONG")
		return p, beneath
	}
}

func TestRecordsAreReadHoweverTheyFallIntoPackets(t *testing.T) {
	_, connect := startSecured(t)
	for _, packetBytes := range []int{1, 7, 1 << 20} {
		p, beneath := connect()
		key := "n" + strconv.Itoa(packetBytes)
		beneath.shut = true
		for range 20 {
			p.send("incr " + key)
		}
		for packet := range slices.Chunk(beneath.kept, packetBytes) {
			_, _ = beneath.Conn.Write(packet)
		}
		for i := range 20 {
			p.expect(strconv.Itoa(i + 1))
		}
	}
}

func TestATLSClientThatStopsReadingHoldsUpNobodyAndLosesNothing(t *testing.T) {
	_, connect := startSecured(t)
	other, _ := connect()
	for _, size := range []int{writeBytes / 8, 3 * writeBytes} {
		value := strings.Repeat("0123456789", size/10)
		other.do("set", "k", value)
		slow, _ := connect()
		const reads = 12
		for range reads {
			slow.send("get k")
			other.send("ping")
			other.expect("+PONG")
		}
		for i := range reads {
			if !bytes.Equal(slow.raw(), resp.AppendBulk(nil, []byte(value))) {
				t.Fatalf("reply %d of %d bytes is wrong", i, size)
			}
		}
	}
}

func TestATLSClientHasNoGoroutineAfterItsHandshake(t *testing.T) {
	addr, connect := startSecured(t)
	silent := dial(t, addr)
	connect()
	silent.Close()
	eventually(t, "an end to the clients' goroutines", func() bool {
		var stacks strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1)
		return !strings.Contains(stacks.String(), "gateway.(*client)")
	})
}

// The client keeps its socket open, as Python's asyncio does until the gateway has closed too.
func TestAWriteDoesNotFollowALaterOneAfterAnAlertHasClosedItsConnection(t *testing.T) {
	for _, count := range []int{3, 1500} {
		backend, arrived, release := gated()
		_, connect := startSecuredOver(t, backend)
		old, _ := connect()
		fresh, _ := connect()
		old.send("get slow", "dbsize")
		<-arrived
		old.send(append(numbered(count, "set item%d 1"), "set cart old")...)
		if err := old.Conn.(*tls.Conn).CloseWrite(); err != nil {
			t.Fatal(err)
		}
		fresh.do("set", "cart", "new")
		close(release)
		for range count + 3 {
			old.read()
		}
		fresh.send("get cart")
		fresh.expect("$new")
	}
}

func TestARecordThatLooksLikeAnAlertClosesNothing(t *testing.T) {
	_, connect := startSecured(t)
	p, beneath := connect()
	for i := range 20 {
		beneath.shut, beneath.kept = true, nil
		p.write([]byte("incr n"))
		p.write([]byte("\r\n"))
		_, _ = beneath.Conn.Write(beneath.kept)
		p.expect(strconv.Itoa(i + 1))
	}
}

func TestAnAlertIsToldFromACommandByItsFraming(t *testing.T) {
	_, connect := startSecured(t)
	p, beneath := connect()
	var framing records
	beneath.shut = true
	p.send("ping")
	if framing.pass(beneath.kept); framing.endsLikeAlert() {
		t.Error("a command passes for an alert")
	}
	beneath.kept = nil
	_ = p.Conn.(*tls.Conn).CloseWrite()
	if framing.pass(beneath.kept); !framing.endsLikeAlert() {
		t.Error("an alert passes for a command")
	}
}

func TestATLSClientThatOnlyEndsItsInputIsServed(t *testing.T) {
	_, connect := startSecured(t)
	served := 0
	eventually(t, "five clients in a row that are served", func() bool { // one may be read too late on a busy machine
		p, beneath := connect()
		beneath.shut = true
		p.send("incr n")
		_ = p.Conn.(*tls.Conn).CloseWrite()
		_ = beneath.SetDeadline(time.Now().Add(patient))
		_, _ = beneath.Conn.Write(beneath.kept)
		if served++; p.read().Err() != nil {
			served = 0
		}
		return served == 5
	})
}
