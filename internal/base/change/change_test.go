package change

import (
	"bytes"
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
)

func TestAShipperOfTheLastReleaseIsToldAndGetsNoLead(t *testing.T) {
	if old, present := DecodeFetch(codec.AppendUints(nil, fetchTag, 7, 1, 2, 2)), DecodeFetch(Fetch{Feed: 7}.Encode()); !old.Old || present.Old {
		t.Errorf("the fetches read as %+v and %+v", old, present)
	}
	for _, part := range []*Part{nil, {Home: 3, LockedAt: 4}} {
		c := Change{Shard: 1, Number: 2, Index: 5, Date: 1000, Part: part, Records: []byte("records")}
		want := c.Append(nil)
		c.Lead, c.HasLead = -300, true
		if got := WithoutLead(c.Append(nil)); !bytes.Equal(got, want) || !bytes.Equal(WithoutLead(want), want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
