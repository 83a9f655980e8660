package conn

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASettingMakesAWriteWait(t *testing.T) {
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
		{last: "incr cart"},
		{last: "mset cart rq:n other rq:n"},
		{last: "multi;incr cart;exec"},
		{last: "incr session:\x06\x163"},
		{last: "zadd retry 1 a"},
		{last: "lpush queue:mail a"},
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

func TestConfigShowsThePatientKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{PatientKeys: []string{"emails"}})
		if got := w.dial().ask("config get patient-keys"); !strings.HasPrefix(got, "*[$patient-keys $emails,rq:*,") {
			t.Errorf("it got %s", got)
		}
		w.finish()
	})
}
