package script

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// BenchmarkWork has a script for each part of the engine.
func BenchmarkWork(b *testing.B) {
	const shuffled = "local t = {} for i = 1, 4096 do t[i] = i * 7919 % 4099 end "
	e := NewEngine()
	for _, c := range [][2]string{
		{"sort", shuffled + "table.sort(t)"},
		{"sort-by", shuffled + "table.sort(t, function(a, b) return a > b end)"},
		{"sort-short", "for i = 1, 100 do table.sort({5, 3, 8, 1, 9, 2, 7, 4, 6, 0, 11, 10}, function(a, b) return a < b end) end"},
		{"list", "local t, n = {}, 0 for i = 1, 2000 do t[#t + 1] = i end for _, v in ipairs(t) do n = n + v end while #t > 0 do table.remove(t) end"},
		{"map", "local t, n = {}, 0 for i = 1, 2000 do t['k' .. i] = i t[i * 1000] = i end for k, v in pairs(t) do n = n + t[k] end"},
		{"records", "local n = 0 for i = 1, 1000 do local r = {id = i, name = 'x', total = 2} r.paid = true n = n + r.id + r.total + math.floor(1.5) end"},
		{"json", `for i = 1, 100 do cjson.encode(cjson.decode('{"id":7,"state":"paid","items":[{"sku":"a","n":1},{"sku":"b","n":2}],"total":19.5}')) end`},
		{"match", "for i = 1, 200 do ('order:12345:paid'):match('^(%a+):(%d+):(%a+)$') string.find('a b', '%s') string.match('  padded  ', '^%s*(.-)%s*$') end"},
		{"split", "local s = ('alpha=1, beta=22, '):rep(100) for k, v in s:gmatch('([^=, ]+)=(%d+)') do end s:gsub('%s+', '')"},
		{"calls", "local function f(n) if n < 2 then return n end return f(n - 1) + f(n - 2) end return f(16)"},
		{"branches", "local n = 0 for i = 1, 5000 do if i % 3 == 0 and i > 10 or not (i ~= 7) then n = n + 1 elseif i > -1 then n = i > 9 and n - 1 or n end end"},
	} {
		b.Run(c[0], func(b *testing.B) {
			r, steps := echoing(c[1]), 0
			for b.ReportAllocs(); b.Loop(); {
				var err error
				if _, steps, err = e.Run(r); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(steps), "steps/op")
		})
	}
}

func BenchmarkCompile(b *testing.B) {
	source := strings.Repeat("do local t = {id = 1, 'x'} if t.id > 0 and KEYS[1] then t[1] = redis.call('get', KEYS[1] .. ':n') end for i = 1, 3 do t.id = t.id + i end end\n", 20)
	for b.ReportAllocs(); b.Loop(); {
		if _, err := lua.Compile("bench", source); err != nil {
			b.Fatal(err)
		}
	}
}
