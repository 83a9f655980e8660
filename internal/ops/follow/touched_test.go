package follow

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// cutOverAfter has the source run some commands once the cut-over has compared every key, and before it stops the writes.
func (b *bench) cutOverAfter(source *live, lines ...string) error {
	hooked := &Target{Cluster: b.Cluster, Parallel: b.Parallel, Patience: b.Patience, Tell: func(news string) {
		if strings.HasPrefix(news, "Stopping the writes") {
			source.do(lines...)
		}
	}}
	_, err := CutOver(b.t.Context(), named(source), hooked, false)
	return err
}

// unsent is a command that the master keeps from its replicas.
func unsent(words ...string) string {
	return "eval redis.set_repl(redis.REPL_NONE);return(redis.call('" + strings.Join(words, "','") + "')) 0"
}

func TestOnlyChangedKeysAreComparedWhileWritesAreStopped(t *testing.T) {
	b, _, source := followedServer(t)
	source.do("set cold 1")
	err := b.tapping(func(call router.Call) error {
		if got, _ := source.try("config get " + fenceSetting); strings.Contains(got, "999") && bytes.Contains(call.Body, []byte("cold")) {
			t.Error("a key that has not changed is read while writes are stopped")
		}
		return nil
	}).cutOverAfter(source, "incr cart")
	must(t, err)
	b.want("incr cart", ":3")
}

func TestAChangeAfterItsKeyWasComparedStopsACutOver(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []string
		want          string
	}{
		"a write that is not passed on":  {nil, []string{unsent("incr", "cart")}, `"cart"`},
		"a deletion that is not":         {nil, []string{unsent("del", "cart")}, `"cart"`},
		"one in a new database":          {nil, []string{unsent("copy", "cart", "cart", "db", "5")}, `"cart" in database 5`},
		"a flush that is not passed on":  {nil, []string{unsent("flushall")}, "has been flushed"},
		"the tracking is cut off":        {nil, []string{"client kill type pubsub", unsent("incr", "cart")}, "no longer known"},
		"a source that refuses tracking": {[]string{"acl setuser default -client|tracking"}, []string{unsent("incr", "cart")}, `"cart"`},
	} {
		t.Run(name, func(t *testing.T) {
			b, _, source := followedServer(t)
			source.do(append(c.before, "ping")...)
			wantError(t, b.cutOverAfter(source, c.after...), c.want)
			source.want("set cart 2", "OK")
			b.want("set cart 3", "-READONLY")
		})
	}
}

func TestAStreamsGroupsAreComparedThoughNoMasterNamesThem(t *testing.T) {
	b, _, source := followedServer(t)
	source.do("xadd jobs 1-1 n 1", "xgroup create jobs g 0")
	must(t, b.cutOverAfter(source, unsent("xgroup", "createconsumer", "jobs", "g", "ann")))
	consumers, err := b.ask(t.Context(), cluster.Point(cluster.Hash([]byte("jobs"))), false, command.Words("xinfo", "consumers", "jobs", "g"))
	if must(t, err); len(consumers.Items) != 1 {
		t.Errorf("got %v, want one consumer", consumers)
	}
}

func TestAStringThatAFailedBitfieldPadsIsCopiedAnew(t *testing.T) {
	const padding = "bitfield bits overflow fail incrby u2 800 9"
	for name, c := range map[string]struct{ before, after []string }{
		"by a client":            {[]string{"bitfield other get u2 0"}, []string{"set long " + strings.Repeat("x", 200_000), padding}},
		"by a script":            {[]string{"bitfield other get u2 0"}, []string{"eval return(redis.call('" + strings.ReplaceAll(padding, " ", "','") + "')) 0"}},
		"before the cut-over":    {[]string{padding}, []string{"ping"}},
		"where none is watched":  {[]string{"bitfield other get u2 0", "acl setuser default -monitor"}, []string{padding}},
		"the first ever is late": {[]string{"ping"}, []string{padding}},
	} {
		t.Run(name, func(t *testing.T) {
			b, _, source := followedServer(t)
			source.do(append([]string{"set bits x"}, c.before...)...)
			err := b.cutOverAfter(source, c.after...)
			if name == "the first ever is late" {
				wantError(t, err, "has begun to run BITFIELD")
				err = b.cutOverAfter(source, "ping")
			}
			must(t, err)
			b.want("strlen bits", ":101")
		})
	}
}

func TestTheKeyOfAMonitoredBitfieldIsReadAsItWasSent(t *testing.T) {
	for line, want := range map[string]string{
		`+1.5 [0 lua] "bitfield" "a \"b\"\xff\n\\" "OVERFLOW" "FAIL"`: "a \"b\"\xff\n\\",
		`+1.5 [3 [::1]:5] "BITFIELD" "k" "get"`:                       "k",
		`+1.5 [0 lua] "set" "bitfield" "k"`:                           "",
	} {
		name, argument := monitored([]byte(line))
		if got := map[bool]string{true: argument}[name == "bitfield"]; got != want {
			t.Errorf("%s names %q", line, got)
		}
	}
}
