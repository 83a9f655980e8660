package conn

import (
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestOnlyItsKindOrASettingMakesAWriteWait(t *testing.T) {
	for _, c := range []struct {
		options Options
		name    string
		last    string
		waits   bool
	}{
		{last: "incr rq:n", waits: true},
		{last: "mset cart 1 rq:n 1", waits: true},
		{last: "multi;incr cart;incr rq:n;exec", waits: true},
		{last: "lpush celery\x06\x163 task", waits: true},
		{last: "publish /0.celeryev/worker.heartbeat beat", waits: true},
		{last: "incr cart", name: "shop:patient:unordered", waits: true},
		{last: "lpush emails task", options: Options{PatientKeys: []string{"e?ail*"}}, waits: true},
		{last: "zadd retry 1 a", waits: true},
		{last: "lpush queue:mail a", waits: true},
		{last: "unlink web-1:4711:0123456789ab:work", waits: true},
		{last: "llen emails\x06\x163;llen emails\x06\x166", waits: true},
		{last: "eval return(redis.call('incr',ARGV[1])) 0 asgi:orders", waits: true},
		{last: "lpop mail", waits: true},
		{last: "xread block 100 streams events $", waits: true},
		{last: "incr cart"},
		{last: "mset cart rq:n other rq:n"},
		{last: "multi;incr cart;exec"},
		{last: "incr session:\x06\x163x"},
		{last: "incr stat:visits"},
		{last: "lpush mail a"},
		{last: "eval return(redis.call('incr',KEYS[1])) 1 cart rq:n"},
		{last: "lpop mail", name: "impatient"},
		{last: "brpop mail 1", options: Options{Hold: 3 * time.Second}},
		{last: "eval return(redis.call('incr',KEYS[1])) 1 orders:stalled"},
		{last: "incr cart", name: "patient:shop"},
		{last: "incr rq:n", name: "impatient"},
		{last: "incr rq:n", options: Options{Hold: 3 * time.Second}},
	} {
		for _, library := range []string{"redis-py", "ioredis", "go-redis"} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, c.options)
				w.losesSteps = true
				s := w.dialAs(c.name)
				s.ask("client setinfo lib-name "+library, "incr rq:n", "zadd retry 1 a", "multi", "incr rq:n", "discard")
				w.stall(20 * time.Second)
				if got := s.ask(strings.Split(c.last, ";")...); (got[0] != '-') != c.waits {
					t.Errorf("%+v from %s got %s", c, library, got)
				}
				w.finish()
			})
		}
	}
}

func TestAPushOfACeleryTaskIsPatientOnAnyQueue(t *testing.T) {
	const task = `{"body": "W10=", "content-type": "application/json", "headers": {}, "properties": {"priority": 0, "delivery_tag": "5d41402a"}}`
	for _, c := range []struct {
		setting, name, message string
		patient                bool
	}{
		{JobKeys, "lpush", task, true},
		{JobKeys, "rpush", task, true},
		{JobKeys, "lpush", `{"body": "a letter"}`, false},
		{JobKeys, "set", task, false},
		{"rq:*", "lpush", task, false},
	} {
		args := command.Words(c.name, "emails", c.message)
		if newPatterns([]string{c.setting}).match(command.Lookup(args[0]), args) != c.patient {
			t.Errorf("%+v is wrong", c)
		}
	}
}

func TestIndexedPatternsMatchAsTheirGlobsDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() string {
		const alphabet = `ab*?[]\^-`
		word := make([]byte, random.IntN(6))
		for i := range word {
			word[i] = alphabet[random.IntN(len(alphabet))]
		}
		return string(word)
	}
	for range 20_000 {
		glob := draw()
		indexed := newPatterns([]string{glob})
		for range 30 {
			name := []byte(draw())
			if indexed.has(name) != command.Match([]byte(glob), name) {
				t.Fatalf("%q on %q", glob, name)
			}
		}
	}
}

func BenchmarkAnOrdinaryKeyMissesThePatientKeys(b *testing.B) {
	jobs, key := newPatterns([]string{JobKeys}), []byte("session:1234567:cart")
	for b.Loop() {
		jobs.has(key)
	}
}

func TestConfigShowsThePatientKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{PatientKeys: []string{"emails"}})
		if got := w.dial().ask("config get patient-keys"); !strings.HasPrefix(got, "*[$patient-keys $emails,rq:*,") {
			t.Errorf("it got %s", got)
		}
		w.finish()
	})
}
