package cluster

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
)

func TestFormatsCheck(t *testing.T) {
	// One cell has closed its door to format 2, and the other is about to.
	atlas := Atlas{{Readable: 3, Required: 3}, {Readable: 3, Required: 2}}
	if got := atlas.ActiveFormat(); got != 2 {
		t.Errorf("format %d is active", got)
	}
	for formats, want := range map[Formats]string{{1, 2}: "newer release", {4, 5}: "", {2, 3}: "", {3, 4}: ""} {
		if err := formats.Check(atlas); (err == nil) != (want == "") || (err != nil && !strings.Contains(err.Error(), want)) {
			t.Errorf("%+v: got %v, want %q", formats, err, want)
		}
	}
	if err := BuildFormats.Check(Atlas{{}}); err != nil {
		t.Errorf("the first release's atlas: %v", err)
	}
}

func TestAMachineKeepsALaterReleasesFields(t *testing.T) {
	sent := Machine{ID: 1, Later: codec.Opaque(codec.Marshal(map[string]int{"racks": 1 << 40}))}
	var passedOn Machine
	if err := codec.Unmarshal(codec.Marshal(&sent), &passedOn); err != nil || passedOn != sent {
		t.Errorf("got %+v, %v", passedOn, err)
	}
}
