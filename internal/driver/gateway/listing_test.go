package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func TestManyChannelsOfOneTagAreListed(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(4), Options{})
	listener, asker := dial(t, addr), dial(t, addr)
	const channels = 400
	for i := range channels {
		listener.do("subscribe", fmt.Sprintf("{shop}:%01000d", i))
	}
	if got := asker.do("pubsub", "channels"); len(got.Items) != channels {
		t.Errorf("got %.100v", got)
	}
}

// redis-py finds a channel's server by that flag.
func TestCommandsOfPubSubHaveItsFlag(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(1), Options{})
	p := dial(t, addr)
	for name, want := range map[string]bool{"publish": true, "spublish": true, "subscribe": true, "punsubscribe": true, "pubsub": false, "get": false} {
		flags := p.do("command", "info", name).Items[0].Items[2].Items
		if slices.ContainsFunc(flags, func(v resp.Value) bool { return string(v.Text) == "pubsub" }) != want {
			t.Errorf("%s has the flags %v", name, flags)
		}
	}
}
