package gateway

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
)

var (
	bitmapTemplates = []string{
		"setbit BITS BITOFFSET BIT", "setbit BITS BITOFFSET BIT", "getbit BITS BITOFFSET", "getbit BITS 4294967295", "get BITS", "set BITS BITVALUE", "del BITS",
		"bitcount BITS", "bitcount BITS BITINDEX ?BITINDEX", "bitcount BITS BITINDEX BITINDEX BITUNIT ?zz",
		"bitpos BITS BIT ?BITINDEX ?BITINDEX", "bitpos BITS BIT BITINDEX BITINDEX BITUNIT ?zz",
		"bitop BITOP BITS BITS ?BITS ?BITS", "bitfield BITS 4*FIELDSTEP", "bitfield BITS 4*FIELDSTEP", "bitfield BITS", "bitfield_ro BITS get FIELD ?FIELDSTEP",
		"pexpireat BITS 4000000000000", "pexpiretime BITS", "rpush {t}b3 V", "multi", "exec", "exec",
	}
	// The bytes of a value are compared by package hyperloglog's tests, since Valkey keeps a count in them.
	sketchTemplates = []string{
		"pfadd SKETCH ?E ?E", "pfadd SKETCH 40*FRESH", "pfadd SKETCH 900*FRESH", "pfcount SKETCH", "pfcount SKETCH SKETCH ?SKETCH", "pfmerge SKETCH ?SKETCH ?SKETCH",
		"del SKETCH", "set {t}p4 V", "rpush {t}p4 V", "pexpireat SKETCH 4000000000000", "pexpiretime SKETCH", "multi", "exec", "exec",
	}
	// Valkey's order is arbitrary for a set that it is told not to sort, and among equal texts of BY. So those are left out.
	sortTemplates = []string{
		"rpush {t}numbers 40*DIGITS", "ltrim {t}numbers 0 150", "sadd {t}set 9*DIGITS", "zadd {t}zset PLAIN DIGITS", "rpush {t}names 9*E", "del SORTED",
		"set WEIGHT PLAIN", "set WEIGHT PLAIN", "hset RECORD f PLAIN", "del WEIGHT", "set {t}w3 V",
		"sort SORTED 3*SORTOPTION", "sort SORTED 3*SORTOPTION", "sort_ro SORTED 3*SORTOPTION", "sort SORTED", "sort SORTED ?SORTOPTION store {t}stored", "lrange {t}stored 0 -1",
		"sort SORTED by WEIGHTS ?desc ?PAGE ?GETS ?GETS", "sort_ro SORTED by WEIGHTS ?GETS", "sort SORTED by WEIGHTS ?GETS store {t}stored",
		"sort INORDER by nosort ?desc ?PAGE ?GETS", "sort {t}set by nosort ?desc store {t}stored", "sort {t}numbers get store get #", "sort_ro SORTED store {t}stored",
		"eval return(redis.pcall('sort',KEYS[1],'by',ARGV[1])) 1 SORTED WEIGHTS", "multi", "exec", "exec",
	}
)

func init() {
	// These also reach the comparisons of events and of rights.
	templates = append(templates, "setbit K I BIT", "bitop BITOP K K ?K", "bitfield K FIELDSTEP", "pfadd {t}p1 ?E", "pfmerge {t}p2 {t}p1", "pfcount {t}p1 ?{t}p2",
		"sort L alpha ?PAGE store L", "sort_ro L alpha")
	words["BITVALUE"] = []string{"", "\xff", "\x00", "\xff\xf0\x00", "foobar", strings.Repeat("\xff", 40), strings.Repeat("\x00", 33) + "\x10", strings.Repeat("\xa5\x0f", 700)}
	for i := range 12 {
		words["DIGITS"] = append(words["DIGITS"], fmt.Sprint(i))
		words["WEIGHT"] = append(words["WEIGHT"], fmt.Sprint("{t}w", i))
		words["RECORD"] = append(words["RECORD"], fmt.Sprint("{t}h", i, ":x"))
	}
	maps.Copy(phrases, map[string][]string{
		"BITS": {"{t}b1", "{t}b1", "{t}b1", "{t}b2", "{t}b2", "{t}b2", "{t}b3"}, "BIT": {"0", "1", "0", "1", "1", "2", "x"},
		"BITOFFSET": {"0", "1", "7", "8", "13", "63", "64", "100", "321", "9000", "-1", "x", "4294967296"},
		"BITINDEX":  {"0", "1", "2", "5", "9", "30", "70", "267", "5000", "-1", "-2", "-9", "-70", "-5000", "-20000", "x"},
		"BITUNIT":   {"bit", "BIT", "byte", "zz"}, "BITOP": {"and", "AND", "or", "xor", "not", "zz"},
		"FIELDSTEP": {"get FIELD", "set FIELD FIELDVALUE", "set FIELD FIELDVALUE", "incrby FIELD FIELDVALUE", "incrby FIELD N", "overflow sat", "overflow FAIL", "overflow OVERFLOW"},
		"OVERFLOW":  {"wrap", "sat", "zz"}, "FIELD": {"FIELDTYPE FIELDOFFSET"},
		"FIELDTYPE":   {"u1", "u4", "u8", "u16", "u63", "i1", "i5", "i8", "i32", "i63", "i64", "u16", "i64", "u8", "i8", "ODDTYPE"},
		"ODDTYPE":     {"u64", "i65", "i0", "x8", "I8", "u"},
		"FIELDOFFSET": {"0", "0", "0", "3", "8", "61", "#0", "#1", "#2", "#40", "BITOFFSET"},
		"FIELDVALUE": {"0", "1", "-1", "7", "100", "-100", "127", "128", "255", "-129", "70000", "4611686018427387904", "-4611686018427387904", "9223372036854775807",
			"-9223372036854775808", "-9223372036854775681", "-9223372036854775680", "x"},

		"SKETCH": {"{t}p1", "{t}p1", "{t}p2", "{t}p2", "{t}p3", "{t}p3", "{t}p4"},

		"SORTED": {"INORDER", "INORDER", "INORDER", "{t}set", "{t}set", "{t}w3"}, "INORDER": {"{t}numbers", "{t}numbers", "{t}zset", "{t}names"},
		"SORTOPTION": {"asc", "desc", "alpha", "alpha", "limit I I", "PAGE", "GETS", "GETS", "zz"},
		"WEIGHTS":    {"{t}w*", "{t}h*:x->f", "{t}h*:x", "{t}w*->f", "{t}w*->"}, "GETS": {"get #", "get WEIGHTS", "get WEIGHTS", "get plain"},
	})
}

// drawFresh is drawFrom, with a new element for each FRESH.
func drawFresh(from []string) func() drawer {
	return func() drawer {
		return func(random *rand.Rand, _ bool) []string {
			args := drawFrom(random, from)
			for i, arg := range args {
				if arg == "FRESH" {
					args[i] = strings.Repeat("e", random.IntN(12)) + fmt.Sprint(random.Uint32())
				}
			}
			return args
		}
	}
}

func TestRepliesMatchValkeyOnBitmaps(t *testing.T) {
	compareSeeds(t, max(*seeds/4, 2), drawFresh(bitmapTemplates))
}

func TestRepliesMatchValkeyOnHyperLogLogs(t *testing.T) {
	compareSeeds(t, max(*seeds/4, 2), drawFresh(sketchTemplates))
}

func TestRepliesMatchValkeyOnSort(t *testing.T) {
	compareSeeds(t, max(*seeds/4, 2), drawFresh(sortTemplates))
}
