package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func TestSlowlog(t *testing.T) {
	p := connect(t, Options{SlowlogOver: time.Nanosecond})
	p.send("client setname shop", "select 3", "set "+strings.Repeat("k", 200)+" secret", "slowlog len")
	p.expect("+OK", "+OK", "+OK", "1")
	p.do(strings.Fields("sadd many" + strings.Repeat(" m", 40))...)
	got := strings.ReplaceAll(p.do("slowlog", "get", "-1").String(), "$", "")
	many, cart := strings.Index(got, `"(1 bytes)" "... (11 more arguments)"`), strings.Index(got, `"set" "`+strings.Repeat("k", 128)+`... (72 more bytes)" "(6 bytes)"`)
	if many < 0 || cart < many || !strings.Contains(got, `"`+p.LocalAddr().String()+`" "shop"`) {
		t.Error(got)
	}
	if got := p.do("slowlog", "get", "1").String(); !strings.Contains(got, "many") || strings.Contains(got, "kkk") {
		t.Error(got)
	}
	p.send("slowlog get -2", "slowlog reset", "slowlog len")
	p.expect("-ERR count", "+OK", "0")

	p = connect(t, Options{SlowlogOver: time.Hour})
	p.send("set a 1", "slowlog len")
	p.expect("+OK", "0")
}

func TestCountsByCommandAndError(t *testing.T) {
	registry := prometheus.NewRegistry()
	p := connect(t, Options{Metrics: registry})
	p.send("SET a 1", "hget a f", "mget a b c", "nosuch", "get")
	p.write(resp.AppendCommand(nil, "eval", "return redis.error_reply('MINE x')", "0"))
	for range 6 {
		p.read()
	}
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, family := range families {
		for _, m := range family.Metric {
			if name := family.GetName(); strings.Contains(name, "command_calls") || strings.Contains(name, "error_replies") {
				if m.GetCounter().GetValue() != 1 {
					t.Errorf("%s: %v", name, m)
				}
				for _, label := range m.Label {
					got = append(got, label.GetValue())
				}
			}
		}
	}
	if got, want := strings.Join(got, " "), "eval get hget mget set unknown ERR get ERR unknown WRONGTYPE hget other eval"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAWaitBehindOtherCommandsIsMeasured(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const scripts, each = 50, 10 * time.Millisecond
		registry := prometheus.NewRegistry()
		dial, stop := servePipesOver(t, intercepted(func(call router.Call, apply applyFunc) router.Result {
			if call.Write {
				time.Sleep(scripts * each / 2)
			}
			return apply()
		}), Options{Metrics: registry, SlowlogOver: scripts * each})
		defer time.Sleep(time.Minute) // for the calls that release keys
		defer stop()
		p := dial()
		p.send(append(numbered(scripts, "eval return(redis.call('incr',KEYS[2])) 2 x%[1]d y%[1]d"), "copy y1 z", "get a")...) // the COPY goes alone, and so does the GET
		for range scripts + 2 {
			p.raw()
		}
		if latest := p.do("slowlog", "get", "1").String(); !strings.Contains(latest, `"get"`) {
			t.Errorf("the slow log has %s", latest)
		}
		families, _ := registry.Gather() // on failure, there is no such family
		for families[0].GetName() != "spotkv_gateway_call_seconds" {
			families = families[1:]
		}
		if reads := families[0].Metric[0].Histogram; reads.GetSampleCount() != 1 || reads.GetSampleSum() < (scripts*each).Seconds() {
			t.Errorf("%d reads took %v s", reads.GetSampleCount(), reads.GetSampleSum())
		}
	})
}
