package command

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// The next write of the key would drop them.
func TestAHeadRowWithBytesAfterItsPayloadIsRefused(t *testing.T) {
	value := codec.AppendBytes(codec.AppendUints(nil, uint64(stringKind), 7, 0), []byte("value"))
	if rec, ok := decodeRecord(value); !ok || string(rec.payload) != "value" {
		t.Errorf("a plain row reads as %+v, %v", rec, ok)
	}
	if _, ok := decodeRecord(append(value, 0)); ok {
		t.Error("a byte was ignored")
	}
}
