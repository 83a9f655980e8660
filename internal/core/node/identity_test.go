package node

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// Each file under testdata/identity was encoded by a release, with 1, true or "a" in every field.
func TestEveryFieldOfAReleasedIdentityIsReadAndNoOther(t *testing.T) {
	for _, release := range []string{"0.1", "0.2"} {
		stored, err := os.ReadFile("testdata/identity/" + release + ".cbor")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := loadIdentity(disk.Contents{Identity: stored}, cluster.Machine{Pool: "a"}); err != nil {
			t.Errorf("%s: %v", release, err)
		}
		for old, later := range map[string]string{"Founders": "Novelty1", "at_risk": "novelty", "Format\x01": "Format\x02", "Format": "Future"} {
			changed := bytes.Replace(stored, []byte(old), []byte(later), 1)
			_, err := loadIdentity(disk.Contents{Identity: changed}, cluster.Machine{Pool: "a"})
			if err == nil || errors.Is(err, disk.ErrDamaged) || !strings.Contains(err.Error(), "a later release") {
				t.Errorf("%s with %q: %v", release, later, err)
			}
		}
	}
}
