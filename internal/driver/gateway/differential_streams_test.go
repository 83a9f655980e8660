package gateway

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// An id starts with "#" for a time that rises with each use, or with "@" for a recent one.
// An entry has been idle for no time or for more than a day, so both servers claim the same.
var streamTemplates = slices.Concat(slices.Repeat([]string{"xadd X NEWID ENTRY", "xreadgroup group G WHO count 3 streams X >"}, 5), []string{
	"xadd X ?nomkstream ?TRIM NEWID ENTRY", "xadd X ?TRIM ?TRIM ID F ?V", "xlen X", "xdel X ID ?ID", "xtrim X ?TRIM ?TRIM",
	"xrange X EDGE EDGE ?COUNT", "xrevrange X EDGE EDGE ?COUNT ?COUNT", "xrange X - +", "xsetid X LASTID ?SETID ?SETID",
	"xread ?READ ?READ streams X AFTER", "xread ?READ streams X X AFTER AFTER", "xreadgroup group G WHO ?READ ?READ streams X FROM",
	"xreadgroup group G WHO ?READ streams X X FROM FROM", "xreadgroup READ count 1 noack streams X >",
	"xgroup create X G AFTER ?mkstream ?GROUPOPTION", "xgroup create X G 0 mkstream", "xgroup setid X G AFTER ?GROUPOPTION",
	"xgroup createconsumer X G WHO", "xgroup delconsumer X G WHO", "xack X G 6*ID", "xack X G 6*@-0",
	"xpending X G", "xpending X G ?IDLE EDGE EDGE I ?WHO", "xpending X G - + 100 ?WHO",
	"xclaim X G WHO IDLETIME 6*@-0 ?ID ?CLAIM ?CLAIM", "xautoclaim X G WHO IDLETIME EDGE ?COUNT ?justid",
	"xinfo stream X", "xinfo stream X full ?COUNT", "xinfo stream X COUNT", "xinfo groups X", "xinfo consumers X G", "SELDOM", "exec",
	"eval return{redis.pcall('xadd',KEYS[1],ARGV[1],'f',1),redis.pcall('xreadgroup','group','g','ann','streams',KEYS[1],KEYS[2],'>','>')} 2 X X NEWID",
	// With "+", Valkey finds nothing once the newest entry has been deleted, and we the last that is left.
	"eval redis.call('xadd',KEYS[1],ARGV[1],'f',1)return(redis.call('xread','streams',KEYS[1],'+')) 1 X #-0",
	"eval redis.setresp(3)return(redis.call('xread','count',2,'streams',KEYS[1],0)) 1 X",
})

func init() {
	maps.Copy(words, map[string][]string{
		"G": {"g", "g", "g", "g2", ""}, "WHO": {"ann", "ann", "bob", "", strings.Repeat("worker", 30)},
		"X":        append(slices.Repeat([]string{"{t}x1", "{t}x2"}, 15), "{t}x3"),
		"IDLETIME": {"0", "0", "0", "-1", "50000000", "x"},
	})
	maps.Copy(phrases, map[string][]string{
		"ENTRY": {"F V", "f V g V", "3*PAIR"}, "NEWID": {"#-0", "#-0", "#", "#-*", "#-1", "@-*", "#-18446744073709551615"},
		"ID":     {"@-0", "@-0", "@-0", "@-0", "@", "@", "@-1", "ODDID"},
		"ODDID":  {"0", "0-0", "0-*", "-", "+", "x", "1-", "-1", "1-2-*", "18446744073709551616", "@-18446744073709551615"},
		"EDGE":   {"-", "-", "+", "+", "ID", "ID", "(@", "(@-0", "(0-0", "(-", "(", "(18446744073709551615-18446744073709551615"},
		"LASTID": {"ID", "#-5"}, "AFTER": {"ID", "ID", "0", "$", ">"}, "FROM": {">", ">", ">", "0", "0", "AFTER", "AFTER", "+"},
		// Where "~" stops depends on how a server has packed the entries, unless it takes all or none.
		"TRIM":  {"maxlen 60", "maxlen = 40", "maxlen 80", "maxlen 50", "maxlen ~ 1000 ?LIMIT", "minid ~ 0", "minid 1", "LIMIT", "CUT"},
		"CUT":   {"maxlen I", "minid ID", "minid = ID", "maxlen ~ 0", "maxlen 30"},
		"SETID": {"entriesadded I", "entriesadded 5000", "maxdeletedid ID"}, "GROUPOPTION": {"entriesread I", "entriesread I", "zz"},
		"READ": {"COUNT", "COUNT", "COUNT", "COUNT", "noack", "noack", "block 1", "block x", "block -1", "group g ann", "zz"}, "IDLE": {"idle IDLETIME"},
		"CLAIM": {"force", "justid", "idle 100000000", "idle I", "time 1000", "time 4000000000000", "time x", "retrycount I", "lastid ID", "zz"},
		"SELDOM": {"multi", "multi", "type X", "object encoding {t}x1", "pexpireat X 4000000000000", "pexpiretime X", "xgroup destroy X G", "xgroup destroy X G",
			"sadd {t}x3 V", "del {t}x3", "REPLACING"},
		"REPLACING": {"del X", "rename {t}x1 X", "copy {t}x2 X replace",
			"eval return(redis.pcall('restore',KEYS[2],0,redis.call('dump',KEYS[1])or'','replace')) 2 {t}x1 X"},
	})
}

func TestRepliesMatchValkeyOnStreams(t *testing.T) {
	compareSeeds(t, max(*seeds/4, 2), func() drawer {
		latest := 30
		return func(random *rand.Rand, _ bool) []string {
			args := drawFrom(random, streamTemplates)
			for i, arg := range args {
				if strings.Contains(arg, "#") {
					latest++
				}
				args[i] = strings.NewReplacer("#", strconv.Itoa(latest), "@", strconv.Itoa(latest-random.IntN(1+random.IntN(30)))).Replace(arg)
			}
			return args
		}
	})
}

// timeless keeps only whole days of the times in a reply of XINFO or XPENDING, and nothing of the figures on storage.
func timeless(name string, v resp.Value) resp.Value {
	const day, recent = 86_400_000, 1e12
	for i := range v.Items {
		item, label := &v.Items[i], string(v.Items[max(i-1, 0)].Text)
		switch {
		case item.Kind != resp.Integer:
			*item = timeless(name, *item)
		case item.Int > recent:
			item.Int = (time.Now().UnixMilli() - item.Int) / day
		case item.Int > 0 && (label == "idle" || label == "inactive" || strings.HasPrefix(label, "radix") || (name == "xpending" && i == 2)):
			item.Int /= day
		}
	}
	return v
}
