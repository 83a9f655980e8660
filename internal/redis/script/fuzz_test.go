package script

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script/scripttest"
)

// The limits of a light run are a two-hundredth of the full ones, so the fuzzer
// tries that many more runaways, and work that nothing pays for stands out.
func FuzzLightScript(f *testing.F) {
	for seed := range uint64(500) {
		f.Add(scripttest.Fragment(seed), "0042")
	}
	smaller := strings.NewReplacer("1e5", "1e4", "1e6", "1e5", "4e6", "4e5", "2e6", "2e5") // or they would end before they ran away
	for _, source := range runaways {
		f.Add(smaller.Replace(source[:min(len(source), 1000)]), "")
	}
	for _, call := range []string{"cjson.decode(...)", "cmsgpack.unpack(...)", "struct.unpack(..., ...)", "string.gsub(..., ..., ...)", "string.format(..., 1, 2)", "loadstring(...)"} {
		f.Add("return {(function(...) return "+call+" end)(ARGV[1])}", `{"a":[1,"%d(.)"]}`)
	}
	e := NewEngine()
	f.Fuzz(func(t *testing.T, source, arg string) {
		var reply []byte
		var err error
		scripttest.Within(t, 100*time.Millisecond, 16*lightBytes, func() {
			r := echoing(source)
			r.Light, r.Keys, r.Args = true, [][]byte{{'k'}, {'h'}}, [][]byte{[]byte(arg), []byte(arg)}
			reply, _, err = e.Run(r)
		})
		if _, rest, bad := resp.Parse(reply); err == nil && (bad != nil || len(rest) > 0) {
			t.Fatalf("the reply is %.200q", reply)
		}
		if got := run(e, "return {('a'):upper(), cjson.encode(0.25), #KEYS}"); got != `*[$"A" $"0.25" 0]` {
			t.Fatalf("the next script got %s", got)
		}
	})
}
