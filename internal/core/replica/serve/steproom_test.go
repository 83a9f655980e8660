package serve

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestACorrectionOfTheTimeOverwritesNoAnswer(t *testing.T) {
	f := &Front{}
	answer := append(f.values.rest(), "first"...)
	f.values.used += len(answer)
	f.Advance(0, cluster.Moment{Time: 1})
	if _ = append(f.values.rest(), "other"...); string(answer) != "first" {
		t.Errorf("an answer that has yet to leave has become %q", answer)
	}
}
