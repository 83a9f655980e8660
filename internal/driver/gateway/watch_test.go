package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// absent refuses every call while it is away.
type absent struct {
	Backend
	away atomic.Bool
}

func (b *absent) Submit(calls ...router.Call) {
	if !b.away.Load() {
		b.Backend.Submit(calls...)
		return
	}
	for _, call := range calls {
		go call.Done(failed(router.ErrNotApplied))
	}
}

func TestRepeatingAFailedWatchMendsItsTransaction(t *testing.T) {
	for name, c := range map[string]struct {
		failing, then []string
		want          string
	}{
		"at once":           {[]string{"watch a b"}, []string{"ping", "watch a b", "get a"}, "*[+OK]"},
		"at the third try":  {[]string{"watch a", "watch a"}, []string{"watch a"}, "*[+OK]"},
		"and then a change": {[]string{"watch a"}, []string{"watch a", "set a 2"}, "nil"},
		"with fewer keys":   {[]string{"watch a b"}, []string{"watch a"}, "-EXECABORT"},
		"one of two":        {[]string{"watch a", "watch b"}, []string{"watch b"}, "-EXECABORT"},
		"the other of two":  {[]string{"watch a", "watch b"}, []string{"watch a"}, "-EXECABORT"},
		"after a read":      {[]string{"watch a"}, []string{"get a", "watch a"}, "-EXECABORT"},
		"after a mistake":   {[]string{"watch a"}, []string{"watch", "watch a"}, "-EXECABORT"},
	} {
		t.Run(name, func(t *testing.T) {
			backend := &absent{Backend: commandtest.NewCluster(4)}
			addr, _ := start(t, backend, Options{})
			p := dial(t, addr)
			p.do("client", "setname", "impatient")
			backend.away.Store(true)
			for _, command := range c.failing {
				p.send(command)
				p.expect("-NOTAPPLIED")
			}
			backend.away.Store(false)
			for _, command := range c.then {
				p.send(command)
				p.read()
			}
			p.send("multi", "set a 1", "exec")
			p.expect("+OK", "+QUEUED", c.want)
		})
	}
}

func TestALoneWatchOutlastsAnOutageAndDoomsNoLaterCaller(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		backend := &absent{Backend: commandtest.NewCluster(4)}
		dial, stop := servePipesOver(t, backend, Options{})
		defer stop()
		p := dial()
		p.do("set", "a", "1")
		backend.away.Store(true)
		p.send("watch a absent")
		time.Sleep(8 * time.Second)
		backend.away.Store(false)
		p.expect("+OK")
		dial().do("set", "absent", "1")
		p.send("multi", "incr a", "exec", "multi", "incr a", "exec")
		p.expect("+OK", "+QUEUED", "nil", "+OK", "+QUEUED", "*[2]")
	})
}
