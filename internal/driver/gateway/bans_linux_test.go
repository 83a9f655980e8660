package gateway

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
)

func TestWritesBehindAFailedOneAreRefused(t *testing.T) {
	for name, commands := range map[string][]string{
		"past the window":      slices.Concat([]string{"set {t}down 1"}, slices.Repeat([]string{"ping"}, 3*window)),
		"past a wait":          {"set {t}lost 1", "watch {t}old", "unwatch"},
		"on another tag of it": {"mset {u}down 1 {t}new 1"},
		"by way of a third":    {"set {u}down 1", "mset {u}a 1 {t}new 1"},
	} {
		t.Run(name, func(t *testing.T) {
			inBothOrders(t, func(t *testing.T, o Options) {
				o.AllowFlush = true
				addr, _ := start(t, troubled(), o)
				p := dial(t, addr)
				p.do("set", "{t}old", "cart")
				p.send(slices.Concat(commands, []string{"del {t}old", "flushall", "set other 1", "get {t}old"})...)
				for range commands {
					p.read()
				}
				p.expect("-NOTAPPLIED an earlier", "-NOTAPPLIED an earlier", "+OK", "$cart")
				p.send("del {t}old")
				p.expect("1")
			})
		})
	}
}

func TestAWriteThatIsRefusedUnreadHoldsBackThoseBehindIt(t *testing.T) {
	const memory = 4 << 20
	backend, arrived, release := gated()
	defer close(release)
	addr, _ := start(t, backend, Options{Memory: budget.Gateway{Heap: 4 * memory, Connections: 4 * memory, Commands: memory}})
	p, large := dial(t, addr), strings.Repeat("v", 2*lightBytes)
	p.do("set", "{t}old", "cart")
	for i := range memory / 2 / (48 << 10) {
		dial(t, addr).send(fmt.Sprint("set slow", i, " ", large[:50<<10]))
		<-arrived
	}
	p.send("set {t}new "+large, "del {t}old", "set other 1")
	p.expect("-NOTAPPLIED the gateway is short", "-NOTAPPLIED an earlier", "+OK")
	p.send("get {t}old")
	p.expect("$cart")
}

func TestARetryAfterReadingTheFailureIsServed(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its certificate
	defer issuer.Close()
	for _, o := range []Options{{}, {TLS: &tls.Config{Certificates: issuer.TLS.Certificates}}} {
		var calls atomic.Int64
		addr, _ := start(t, intercepted(func(_ router.Call, apply applyFunc) router.Result {
			if calls.Add(1)%2 == 1 {
				return failed(router.ErrUnknown)
			}
			return apply()
		}), o)
		p := dial(t, addr)
		if o.TLS != nil {
			p.Conn = tls.Client(p.Conn, &tls.Config{ServerName: "127.0.0.1", RootCAs: issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs})
		}
		for range 200 {
			for _, want := range []string{"-UNKNOWN", "+OK"} {
				p.send("set k v")
				p.expect(want)
			}
		}
	}
}

// The client was still sending as the failure was written, so what follows is of the same pipeline.
func TestABanOutlastsInputThatStopsWithinACommand(t *testing.T) {
	addr, _ := start(t, troubled(), Options{})
	p := dial(t, addr)
	for _, piece := range [][]string{
		{"set {t}down 1\r\nset {t}new", "-NOTAPPLIED"},
		{" 1\r\ndel {t}old\r\n", "-NOTAPPLIED an earlier", "-NOTAPPLIED an earlier"},
	} {
		if _, err := io.WriteString(p.Conn, piece[0]); err != nil {
			t.Fatal(err)
		}
		p.expect(piece[1:]...)
	}
}

func TestAFailedLookupOfAScriptBansOnlyItsTags(t *testing.T) {
	sha := strings.Repeat("ab", 20)
	addr, _ := start(t, intercepted(func(call router.Call, apply applyFunc) router.Result {
		if mentions(call, sha) {
			return failed(router.ErrNotApplied)
		}
		return apply()
	}), Options{})
	p := dial(t, addr)
	p.send("evalsha "+sha+" 2 a b", "set b 1", "set other 1")
	p.expect("-NOTAPPLIED", "-NOTAPPLIED an earlier", "+OK")
}
