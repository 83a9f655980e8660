package follow

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

func TestAPlanAndAnExportOfTheLastReleaseGoOn(t *testing.T) {
	const samples = "../feed/testdata/0.10/"
	var stored plan
	var exported outPosition
	encoded, err := os.ReadFile(samples + "plan.cbor")
	text, other := os.ReadFile(samples + "export.json")
	if err := errors.Join(err, other, codec.UnmarshalStrict(encoded, &stored), json.Unmarshal(text, &exported)); err != nil {
		t.Fatal(err)
	}
	if p := stored.Feed; p.ID != 0xef4fdbce892ee13b || p.Position == 0 {
		t.Errorf("the plan reads as %+v", p)
	}
	for _, at := range []backup.Bookmark{stored.Feed.Bookmark, exported.Bookmark} {
		segments, failure := readSegments(t.Context(), backup.Dir(samples+"place"), at, backup.Options{})
		steps := 0
		for segment := range segments {
			steps += len(segment.Steps)
		}
		if err := failure(); !errors.Is(err, feed.ErrEnded) || steps != 3 || at.Base != "000001" || at.Through < 1799600165690 {
			t.Errorf("after %+v come %d requests, and %v", at, steps, err)
		}
	}
}
