package replica

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// Each file under testdata/state was encoded by a release, with 1, true or "a" in every field.
func TestEveryFieldOfAReleasedStateIsReadAndNoOther(t *testing.T) {
	for _, release := range []string{"0.1", "0.2"} {
		stored, err := os.ReadFile("testdata/state/" + release + ".cbor")
		if err != nil {
			t.Fatal(err)
		}
		if err := codec.UnmarshalStrict(stored, new(State)); err != nil { // its configuration is not a valid one
			t.Errorf("%s: %v", release, err)
		}
		for old, later := range map[string]string{"Life": "Span", "retired": "novelty", "NextExpiry": "NextChange", "Format\x01": "Format\x02"} {
			_, err := DecodeState(bytes.Replace(stored, []byte(old), []byte(later), 1))
			if err == nil || errors.Is(err, disk.ErrDamaged) || !strings.Contains(err.Error(), "a later release") {
				t.Errorf("%s with %q: %v", release, later, err)
			}
		}
	}
}
