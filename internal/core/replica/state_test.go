package replica

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/core/replica/dedup"
)

func TestAStateOfAnySizeIsReadAgain(t *testing.T) {
	const outcomes, sessions = 1<<20 + 1, 1<<17 + 1 // just over the library's usual limits
	s := firstState(1, cluster.NewConfig([]cluster.Machine{{ID: 1, Pool: "not UTF-8: \xff"}}))
	for seq := range uint64(outcomes) {
		s.Ledger.Add(dedup.Record{Session: 1, Seq: seq + 1}, 1)
	}
	for id := range cluster.NodeID(sessions) {
		s.Ledger.Add(dedup.Record{Session: id + 2, Seq: 1}, 1)
	}
	read, err := DecodeState(codec.Marshal(&s))
	if err != nil || len(read.Ledger.Outcomes(1)) != outcomes || read.Ledger.Memory() != s.Ledger.Memory() {
		t.Fatalf("%d outcomes and %d sessions were read: %v", len(read.Ledger.Outcomes(1)), len(read.Ledger.Sessions), err)
	}
}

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
