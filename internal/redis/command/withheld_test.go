package command_test

import (
	"bytes"
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// withPayload returns a head's value with a changed payload.
func withPayload(value []byte, change func(payload []byte) []byte) []byte {
	r := codec.NewReader(value)
	return codec.AppendBytes(codec.AppendUints(nil, r.Uint(), r.Uint(), r.Uint()), change(bytes.Clone(r.Bytes())))
}

func TestNoImageHasAWithheldReply(t *testing.T) {
	s, row := newShard(t), command.TokenRow([]byte("token"), []byte("n"))
	s.do("once", "token", "incrby", "n", "12345")
	record, _ := s.Rows.Get(row)
	s.Rows.Set(rows.Change{Key: row, Value: withPayload(record.Value, func(payload []byte) []byte {
		entry := command.Entry{Values: command.Args{payload}}
		entry.Doubt()
		return append(append(entry.Values[0], "some job"...), payload...)
	})})
	var share command.Share
	share.Fetch([][]byte{row}, 0)
	if image := s.Evaluate(s.now, false, share.ReadBody(resp.RESP2)); bytes.Contains(image, []byte(":12345")) || !bytes.Contains(image, []byte(command.ErrTokenInDoubt)) {
		t.Errorf("the image is %q", image)
	}
}
