package wire

import (
	"maps"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

type nowhere struct{}

func (nowhere) Send(cluster.Contact, *Frame) {}

func TestOutboxCountsByKind(t *testing.T) {
	out, a, b := NewOutbox(nowhere{}), cluster.Contact{ID: 1}, cluster.Contact{ID: 2}
	out.Shard(a, &ShardMessage{Kind: PreVote})
	out.Request(a, &Request{Attempt: 1, Write: true})
	out.Request(a, &Request{Attempt: 2, Write: true})
	out.Control(b, &MapReply{Routes: make(Routes, 3)})
	out.Control(b, &MapReply{Routes: make(Routes, 4)})
	out.Flush()
	want := map[string]Sent{"write": {1, 1}, "resend": {1, 0}, "pre_vote": {1, 0}, "map_reply": {2, 1}}
	if got := maps.Collect(out.Counters.Kinds()); !maps.Equal(got, want) || out.Counters.Routes.Load() != 7 {
		t.Errorf("counted %v and %d routes, want %v and 7", got, out.Counters.Routes.Load(), want)
	}
}

// Two kinds of one name would make every scrape of the metrics fail.
func TestEveryKindHasItsOwnName(t *testing.T) {
	if names := slices.Compact(slices.Sorted(slices.Values(kindNames))); len(names) != len(kindNames) || len(names) > maxKinds {
		t.Errorf("the kinds are %v", kindNames)
	}
}
