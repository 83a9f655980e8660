package gateway

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
)

func connect(t *testing.T, o Options) *peer {
	addr, _ := start(t, commandtest.NewCluster(16), o)
	return dial(t, addr)
}

func TestNothingWorksBeforeThePassword(t *testing.T) {
	p := connect(t, Options{Users: credentials.UsersOf(credentials.Fixed("sesame"))})
	p.send("get k", "info", "multi", "hello 3", "auth wrong", "auth other sesame", "hello 3 auth default wrong", "set k "+strings.Repeat("v", 1<<20))
	p.expect("-NOAUTH", "-NOAUTH", "-NOAUTH", "-NOAUTH", "-WRONGPASS", "-WRONGPASS", "-WRONGPASS", "-NOAUTH")
	p.send("auth sesame", "set k "+strings.Repeat("v", 1<<20), "reset", "get k")
	p.expect("+OK", "+OK", "+RESET", "-NOAUTH")
	if v := p.do("hello", "3", "auth", "default", "sesame"); v.Kind != resp.Map {
		t.Errorf("got %s", v)
	}
}

func TestAPasswordAndTLSAreRequiredOffLoopback(t *testing.T) {
	everywhere, loopback := &net.TCPAddr{IP: net.IPv4zero}, &net.TCPAddr{IP: net.IPv6loopback}
	with := func(password string) *credentials.Users { return credentials.UsersOf(credentials.Fixed(password)) }
	for i, c := range []struct {
		options Options
		suffice bool
	}{
		{Options{AllowPlaintext: true}, false},
		{Options{AllowPlaintext: true, Users: with("None")}, false},
		{Options{AllowPlaintext: true, Users: with("p")}, false},
		{Options{Users: with("open-sesame-now")}, false},
		{Options{AllowPlaintext: true, Users: with("open-sesame-now")}, true},
		{Options{TLS: &tls.Config{}, Users: with("open-sesame-now")}, true},
	} {
		if c.options.Check(loopback) != nil || (c.options.Check(everywhere) == nil) != c.suffice {
			t.Errorf("case %d got the wrong verdict", i)
		}
	}
}

func TestTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its certificate
	defer issuer.Close()
	p := connect(t, Options{TLS: &tls.Config{Certificates: issuer.TLS.Certificates}})
	p.Conn = tls.Client(p.Conn, &tls.Config{ServerName: "127.0.0.1", RootCAs: issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs})
	p.send("incr k", "quit", "incr k")
	p.expect("1", "+OK")
	p.expectClosed()
}

func TestRefusalsKeepTheConnection(t *testing.T) {
	p := connect(t, Options{})
	for _, tt := range [][2]string{
		{"flushall", "-ERR FLUSHALL is turned off"}, {"keys *", "-ERR KEYS is turned off"}, {"_flush x", "-ERR unknown command"},
		{"mset a 1 b", "-ERR wrong number"}, {"select 16", "-ERR DB index"},
		{"script flush", "-ERR unknown subcommand"}, {"config set save x", "-ERR CONFIG SET changes only"}, {"client tracking on", "-ERR spotkv does not"},
		{"set k " + strings.Repeat("v", command.MaxValueBytes+1), "-ERR string exceeds"},
		{"set k " + strings.Repeat("v", command.MaxRequestBytes), "-ERR the request exceeds"},
		{"del" + strings.Repeat(" k", command.MaxArgs), "-ERR the request exceeds"},
	} {
		p.send(tt[0], "ping")
		p.expect(tt[1], "+PONG")
	}
}

func TestGarbageEndsTheConnectionAfterEarlierReplies(t *testing.T) {
	for garbage, want := range map[string]string{"*1\r\n?\r\n": "-ERR Protocol error", "POST / HTTP/1.1\r\n": "-ERR unknown command"} {
		p := connect(t, Options{})
		p.write([]byte("incr k\r\n" + garbage + "incr k\r\n"))
		p.expect("1", want)
		p.expectClosed()
	}
}

func TestCachedReadsFailLoudly(t *testing.T) {
	p := connect(t, Options{})
	p.send("client tracking on optin", "client caching yes", "multi", "get k", "exec", "multi", "get k", "exec")
	p.expect("+OK", "-ERR", "+OK", "+QUEUED", "-EXECABORT", "+OK", "+QUEUED", "*[nil]")
}

func TestGatewaysShareScriptsUnseen(t *testing.T) {
	backend := commandtest.NewCluster(16)
	first, _ := start(t, backend, Options{AllowFlush: true})
	second, _ := start(t, backend, Options{})
	a, b := dial(t, first), dial(t, second)
	const source = "return(redis.call('incr',KEYS[1]))"
	sha := script.SHA([]byte(source))
	b.send("evalsha "+sha+" 1 k", "script exists "+sha)
	b.expect("-NOSCRIPT", "*[0]")
	a.send("script load "+source, "watch absent", "unwatch", "dbsize", "keys *", "flushall")
	a.expect("$"+sha, "+OK", "+OK", "0", "*[]", "+OK")
	b.send("evalsha "+strings.ToUpper(sha)+" 1 k", "multi", "evalsha "+sha+" 1 k", "exec", "script exists "+sha)
	b.expect("1", "+OK", "+QUEUED", "*[2]", "*[1]")
}

func TestScanListsEachKeyOnce(t *testing.T) {
	p := connect(t, Options{})
	unseen := map[string]bool{}
	for i := range 3000 {
		key := fmt.Sprint([]string{"k", "{crowd}", "wide"}[i%3], i)
		if unseen[key] = true; i%30 == 2 {
			words := []string{"hset", key}
			for field := range 40 {
				words = append(words, fmt.Sprint(field), strings.Repeat("v", 50))
			}
			p.do(words...)
		} else {
			p.do("set", key, "v")
		}
	}
	for cursor := "0"; ; {
		page := p.do("scan", cursor, "count", "7")
		for _, key := range page.Items[1].Items {
			if !unseen[string(key.Text)] {
				t.Fatalf("%s is unknown or came twice", key.Text)
			}
			delete(unseen, string(key.Text))
		}
		if cursor = string(page.Items[0].Text); cursor == "0" {
			break
		}
	}
	if len(unseen) > 0 {
		t.Errorf("%d keys were missed", len(unseen))
	}
}

func TestCommandDescribesTheTable(t *testing.T) {
	p := connect(t, Options{})
	p.send("command info mset nosuch", "command docs get nosuch", "command count")
	p.expect("*[*[$mset -3 *[+write] 1 -1 2 *[] *[] *[] *[]] nil]", "*[$get *[$summary $Returns a string. $group $string]]", fmt.Sprint(len(command.All())))
}

func TestClientsPastTheLimitAreTurnedAway(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(1), Options{MaxClients: 1})
	dial(t, addr).do("ping")
	dial(t, addr).expect("-ERR max number of clients")
}
