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

func TestABellThatAnOldGatewayStagesKeepsItsSerial(t *testing.T) {
	s, tuning := newShard(t), command.Tuning{Listener: 1, Checked: true}
	tuning.Serial = s.newsOf(true, tuning.ListenBody(nil, true)).Serial
	var bell rows.Change
	for row := range s.Rows.All {
		if bytes.HasSuffix(row.Key, []byte("b\x00\x00\x00\x00\x00\x00\x00\x01")) {
			bell = row
		}
	}
	var share command.Share
	share.Stage(stagedPut(bell.Key, withPayload(bell.Value, func(payload []byte) []byte { return payload[:1] })), 0)
	if reply := s.Evaluate(s.now, true, share.PrepareBody(resp.RESP2)); s.Last.Prepared == nil {
		t.Fatalf("the prepare got %q", reply)
	}
	s.notifying(s.Rows, nil, s.Last.Prepared.Commit)
	if !s.newsOf(false, tuning.HearBody()).Whole {
		t.Error("the listener is told of a gap")
	}
}

// An old gateway would take what follows the error for the replies of its batch's next commands.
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
