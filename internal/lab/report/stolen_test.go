package report

import (
	"strings"
	"testing"
)

func TestStolenTimeIsToldOnlyIfThereWasSome(t *testing.T) {
	var text strings.Builder
	for _, s := range []Stolen{nil, {0}, {0.02, 0.3}} {
		s.write(&text)
	}
	if want := "stolen time: 16%, and 30% on the worst box\n"; text.String() != want {
		t.Errorf("got %q, want %q", &text, want)
	}
}
