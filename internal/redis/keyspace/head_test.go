package keyspace

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// The next write of the key would drop them.
func TestAHeadRowWithBytesAfterItsPayloadIsRefused(t *testing.T) {
	value := codec.AppendBytes(codec.AppendUints(nil, uint64(StringKind), 7, 0), []byte("value"))
	if rec, ok := DecodeRecord(value); !ok || string(rec.Payload) != "value" {
		t.Errorf("a plain row reads as %+v, %v", rec, ok)
	}
	if _, ok := DecodeRecord(append(value, 0)); ok {
		t.Error("a byte was ignored")
	}
}
