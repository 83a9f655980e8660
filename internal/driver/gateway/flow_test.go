package gateway

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// slowLink carries what is written to it in packets, each after a pause.
type slowLink struct {
	net.Conn
	packet int
	pause  time.Duration
	queued []byte
	// holding makes writes queue up, as in a kernel's buffer.
	holding bool
}

func (l *slowLink) Write(b []byte) (int, error) {
	if !l.holding {
		return l.Conn.Write(b)
	}
	l.queued = append(l.queued, b...)
	return len(b), nil
}

func (l *slowLink) carry() {
	for packet := range slices.Chunk(l.queued, l.packet) {
		_, _ = l.Conn.Write(packet) // or replies will be missing
		time.Sleep(l.pause)
	}
}

// plainWrite is on the tag t, and has 200 bytes.
var plainWrite = resp.AppendCommand(nil, "set", "{t}k", strings.Repeat("v", 169))

func TestABanLastsWhileItsPipelineIsArriving(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its certificate
	issuer.Close()
	for name, tt := range map[string]struct {
		// The client writes so many pieces, each of so many commands of 200 bytes.
		pieces, commands, packet int
		pause                    time.Duration
		secure                   bool
	}{
		"at 1 Mbit/s":                          {1, 2000, 1448, 12 * time.Millisecond, false},
		"with packets that are lost":           {1, 200, 1448, 210 * time.Millisecond, false},
		"in TLS records of whole commands":     {100, 10, 1448, 12 * time.Millisecond, true},
		"from a library that is often held up": {20, 30, 6000, 10 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				var o Options
				if tt.secure {
					o.TLS = &tls.Config{Certificates: issuer.TLS.Certificates}
				}
				dial, stop := servePipesOver(t, troubled(), o)
				defer stop()
				p := dial()
				link := &slowLink{Conn: p.Conn, packet: tt.packet, pause: tt.pause}
				defer link.Close()
				if p.Conn = link; tt.secure {
					roots := issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
					p.Conn = tls.Client(link, &tls.Config{ServerName: "127.0.0.1", RootCAs: roots, DynamicRecordSizingDisabled: true})
				}
				p.do("ping")
				link.holding = true
				first := slices.Concat(bytes.Replace(plainWrite, []byte("vvvv"), []byte("down"), 1), bytes.Repeat(plainWrite, tt.commands-1))
				p.write(first)
				for range tt.pieces - 1 {
					p.write(bytes.Repeat(plainWrite, tt.commands))
				}
				go link.carry()
				p.expect(slices.Repeat([]string{"-NOTAPPLIED"}, tt.pieces*tt.commands)...)
				time.Sleep(restTime)
				link.holding = false
				p.send("set {t}k again")
				p.expect("+OK")
			})
		})
	}
}

func TestABanEndsOnAConnectionThatNeverPauses(t *testing.T) {
	for _, tt := range []struct{ commands, bursts int }{{1, smallBursts}, {30, largeBursts}} {
		inBubble(t, func(t *testing.T) {
			dial, stop := servePipesOver(t, troubled(), Options{})
			defer stop()
			p := dial()
			p.write(slices.Concat([]byte("set {t}down 1\r\n"), bytes.Repeat(plainWrite, 30)))
			sent := make(chan struct{})
			go func() {
				defer close(sent)
				for range 3 * tt.bursts {
					time.Sleep(probeSlack / 2)
					_, _ = p.Write(bytes.Repeat(plainWrite, tt.commands)) // or replies will be missing
				}
			}()
			for range 30 + 3*tt.bursts*tt.commands {
				p.raw()
			}
			p.expect("+OK")
			<-sent
		})
	}
}

func TestALoneWritesFailureDoesNotWait(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, troubled(), Options{})
		defer stop()
		p, began := dial(), time.Now()
		for _, value := range []string{"v", strings.Repeat("v", 2*bulkBytes)} {
			for piece := range slices.Chunk(resp.AppendCommand(nil, "set", "{t}down", value), 1448) {
				p.write(piece)
			}
			p.expect("-NOTAPPLIED")
			p.send("set {t}k 1")
			p.expect("+OK")
		}
		if took := time.Since(began); took > 0 {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAGapAfterFullPacketsIsTheNetworks(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	m := &meter{Conn: far, segment: 1448}
	for _, tt := range []struct {
		size     int
		afterCut bool
	}{{1448, false}, {2 * 1448, true}, {100, true}, {100, false}} {
		go near.Write(make([]byte, tt.size)) //nolint:errcheck // the read shows it
		if _, a, err := m.readFrom(m, make([]byte, resp.BufferBytes)); err != nil || !a.Gap || a.Cut != tt.afterCut || a.Filled != (tt.size%m.segment == 0) {
			t.Errorf("%+v came as %+v, %v", tt, a, err)
		}
	}
}

func TestARefusalThatWaitsItsTurnBeginsNoNewBan(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, intercepted(func(call router.Call, apply applyFunc) router.Result {
			if mentions(call, "slowest") {
				time.Sleep(2 * time.Second)
			}
			if mentions(call, "slow") {
				time.Sleep(time.Second)
			}
			if mentions(call, "down") {
				return failed(router.ErrNotApplied)
			}
			return apply()
		}), Options{Unordered: true})
		defer stop()
		p := dial()
		p.send("set {t}down slow", "get slowest")
		synctest.Wait()
		p.send("set {t}behind 1")
		p.expect("-NOTAPPLIED")
		time.Sleep(restTime)
		p.send("set {t}retry slow")
		synctest.Wait()
		p.send("set {t}next 1", "set {u}down 1")
		p.expect("nil", "-NOTAPPLIED an earlier", "+OK", "+OK", "-NOTAPPLIED")
	})
}
