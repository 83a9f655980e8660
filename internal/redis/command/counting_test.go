package command_test

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestAnExchangeInAnOutageDeniesNoSubscriber(t *testing.T) {
	const never = 0
	for began, want := range map[time.Duration][]string{
		never:            {":0", "*0", ":0"},
		time.Second:      {"-NOTAPPLIED", "-NOTAPPLIED", ":1"},
		16 * time.Second: {":0", "*0", ":0"},
	} {
		s := newShard(t)
		if s.listenTo(1, "news"); began != never {
			s.OutageSince = s.now.Add(began)
		}
		publish := command.Words("publish", "news", "x")
		tag, _ := command.Lookup(publish[0]).KeysIn(publish)
		for i, args := range []command.Args{command.Words("_audience", string(tag[0]), "\x00", "news"), command.Words("_topics", string(tag[0]), "\x00", "*"), publish} {
			if got := string(s.Evaluate(s.now.Add(20*time.Second), true, command.Body(args))); !strings.HasPrefix(got, want[i]) {
				t.Errorf("%s, with an outage from %v: got %q", args[0], began, got)
			}
		}
	}
}
