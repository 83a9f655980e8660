package transport

import (
	"context"
	"net"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestParseSeeds(t *testing.T) {
	got, err := ParseSeeds([]string{"a:1", " b:2 ", "", "c:3, d:4,\r\n"})
	if want := []string{"a:1", "b:2", "c:3", "d:4"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	for _, bad := range [][]string{nil, {" "}, {"a"}, {"a:0"}, {"a:1", "b: 2"}} {
		if got, err := ParseSeeds(bad); err == nil {
			t.Errorf("%q gave %q", bad, got)
		}
	}
}

func TestASeedNameReachesEachOfItsAddresses(t *testing.T) {
	sender := newEnd(t, 1, "127.0.0.1:0", "")
	_, port, _ := net.SplitHostPort(sender.contact.Addr)
	other := newEnd(t, 2, "127.0.0.2:"+port, "")
	sender.lookupHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "127.0.0.2"}, nil }
	eventually(t, "the second address hears", func() bool {
		sender.say(cluster.Contact{Addr: "seeds.test:" + port}, 0, nil)
		return len(other.frames) > 0
	})
}
