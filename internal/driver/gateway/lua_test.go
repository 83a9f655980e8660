package gateway

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script/scripttest"
)

var programs = flag.Uint64("programs", 3000, "how many Lua programs to compare with Valkey")

// errorWording is all of an error reply but its code.
var errorWording = regexp.MustCompile(`^(-\S*) ([^\n]* script: |Error compiling).*\n$`)

// runProgram returns a program's reply, and then what it stored.
func runProgram(p *peer, proto, source string) (reply, stored []byte) {
	var packet []byte
	for _, args := range [][]string{
		{"hello", proto}, {"del", "{t}s", "{t}h"}, {"eval", source, "2", "{t}s", "{t}h", "0042", "arg\xff"}, {"get", "{t}s"}, {"hmget", "{t}h", "1", "2", "3"},
	} {
		packet = resp.AppendCommand(packet, args...)
	}
	p.write(packet)
	p.raw()
	p.raw()
	reply, stored = bytes.Clone(p.raw()), bytes.Clone(p.raw())
	stored = append(stored, p.raw()...)
	if raised := errorWording.FindSubmatch(reply); raised != nil {
		return raised[1], nil // Valkey keeps the writes of a script that raises an error
	}
	return reply, stored
}

// firstDifference shows two texts from a little before where they part.
func firstDifference(got, want []byte) string {
	i := 0
	if len(want) > 16 && len(got) > 16 && !bytes.Equal(got[16:], want[16:]) {
		i = 16 // past the counts of items
	}
	for i < min(len(got), len(want)) && got[i] == want[i] {
		i++
	}
	from := max(i-40, 0)
	return fmt.Sprintf("got  %.100q\nwant %.100q", got[from:], want[from:])
}

func TestScriptsMatchValkey(t *testing.T) {
	valkey, ours := startValkey(t), dial(t, target(t))
	differences, raised := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*programs && differences < 30; seed++ {
		source, proto := scripttest.Program(seed), strconv.Itoa(2+int(seed%2))
		want, wantStored := runProgram(valkey, proto, source)
		got, gotStored := runProgram(ours, proto, source)
		if wantStored == nil {
			raised++
		}
		if got, want = append(got, gotStored...), append(want, wantStored...); !bytes.Equal(got, want) {
			differences++
			t.Errorf("-seed %d -programs 1:\n%s", seed, firstDifference(got, want))
		}
		if *programs == 1 {
			t.Log(source)
		}
	}
	t.Logf("%d of %d programs ended in an error, which hides what they showed", raised, *programs)
	if raised > 10+int(*programs)/20 {
		t.Error("that is too many for a fair comparison")
	}
}

func TestEveryLuaFunctionIsComparedOrRefused(t *testing.T) {
	const list = `local all = {}
		for name, v in pairs(_G) do
			if type(v) == 'function' then all[#all + 1] = name end
			for member, w in pairs(type(v) == 'table' and v ~= _G and name ~= 'server' and v or {}) do
				if type(w) == 'function' then all[#all + 1] = name .. '.' .. member end
			end
		end
		return all`
	ours := dial(t, target(t))
	names := func(p *peer) (all []string) {
		for _, name := range p.do("eval", list, "0").Items {
			if !bytes.HasPrefix(name.Text, []byte("__")) { // Valkey's own error handlers
				all = append(all, string(name.Text))
			}
		}
		return slices.Sorted(slices.Values(all))
	}
	have := names(ours)
	for _, name := range have {
		if !scripttest.Mentions(name) && !bytes.Contains(ours.do("eval", name+"()", "0").Text, []byte("does not support "+name)) {
			t.Errorf("no program calls %s", name)
		}
	}
	if want := names(startValkey(t)); !slices.Equal(have, want) {
		t.Errorf("the functions are\n%v\nand Valkey's are\n%v", have, want)
	}
}

// Valkey's answers come from its machine's C library, which is allowed a small error.
func TestLuaMathIsCloseToValkeys(t *testing.T) {
	valkey, ours, random := startValkey(t), dial(t, target(t)), rand.New(rand.NewPCG(1, 0))
	const source = `local r = {} for i = 2, #ARGV, 2 do r[i / 2] = string.format('%.17g', math[ARGV[1]](ARGV[i], ARGV[i + 1])) end return r`
	for name := range strings.FieldsSeq("pow exp log log10 sin cos tan asin acos atan atan2 sinh cosh tanh") {
		args := []string{"eval", source, "0", name}
		for range 20_000 {
			args = append(args, fmt.Sprint(math.Ldexp(random.Float64(), random.IntN(12)-6)))
		}
		got, want, unequal := ours.do(args...).Items, valkey.do(args...).Items, 0
		if len(got) != len(want) || len(want) == 0 {
			t.Fatalf("%s: %d answers, and %d from Valkey", name, len(got), len(want))
		}
		for i := range want {
			if !bytes.Equal(got[i].Text, want[i].Text) {
				unequal++
				x, _ := strconv.ParseFloat(string(got[i].Text), 64)
				y, _ := strconv.ParseFloat(string(want[i].Text), 64)
				if units := int64(math.Float64bits(x) - math.Float64bits(y)); units == 0 || max(units, -units) > 2 {
					t.Fatalf("%s%v is %s, and %s in Valkey", name, args[4+2*i:][:2], got[i].Text, want[i].Text)
				}
			}
		}
		t.Logf("%s: %d of %d differ in the last place", name, unequal, len(want))
	}
}
