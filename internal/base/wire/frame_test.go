package wire

import (
	"bytes"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// fullFrame has every field set, and every kind of control message.
func fullFrame() *Frame {
	f := &Frame{
		Header: Header{Cluster: 1, From: 1 << 63, Boot: 3, To: 4, Wall: 1_800_000_000_000},
		Shard: []ShardMessage{{
			Kind: Append, Reject: true, Shard: 1<<32 - 1, From: 1, To: 2, Doubt: 3, Term: 4, LogTerm: 5, Index: 6, Commit: 7, Hint: 8,
			Entries: []*raftpb.Entry{
				{Index: new(uint64(7)), Term: new(uint64(4)), Type: new(raftpb.EntryNormal), Data: []byte("a")},
				{Index: new(uint64(8)), Term: new(uint64(5)), Type: new(raftpb.EntryConfChangeV2), Data: []byte("b")},
			},
		}},
		Requests: []Request{{Seq: 1, Attempt: 2, Shard: 3, Write: true, Floor: 4, Deadline: 5, Suspect: 6, Body: []byte("set")}},
		Replies:  []Reply{{Seq: 1, Attempt: 2, Status: Late, Leader: 3, Term: 4, Index: 5, Time: 6, Body: []byte("ok")}},
		Control:  []Control{&MapReply{Planner: 1, Routes: []Route{{Shard: 1, Term: 2, Leader: 3, Voters: []cluster.NodeID{3, 4}}}}},
	}
	for _, c := range controlTypes {
		f.Control = append(f.Control, reflect.New(reflect.TypeOf(c).Elem()).Interface())
	}
	return f
}

func TestFrameSurvivesEncoding(t *testing.T) {
	want := fullFrame()
	got, err := Decode(want.Append(nil))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func TestDecodeRefusesDamage(t *testing.T) {
	whole := fullFrame().Append(nil)
	for n := range whole {
		if _, err := Decode(whole[:n]); err == nil {
			t.Fatalf("accepted the first %d of %d bytes", n, len(whole))
		}
	}
	for name, b := range map[string][]byte{
		"trailing byte":   append(bytes.Clone(whole), 0),
		"later version":   append([]byte{Version + 1}, whole[1:]...),
		"impossible list": codec.AppendUints(bytes.Clone(whole[:headerBytes]), 1<<40),
		"too many items":  (&Frame{Replies: make([]Reply, maxFrameItems+1)}).Append(nil),
		"oversized body":  (&Frame{Requests: []Request{{Body: make([]byte, MaxRequestBytes+1)}}}).Append(nil),
	} {
		if _, err := Decode(b); err == nil {
			t.Errorf("accepted a frame with: %s", name)
		}
	}
}

func TestUnknownControlDecodesAsNil(t *testing.T) {
	b := codec.AppendUints((&Frame{}).Append(nil)[:headerBytes], 0, 0, 0, 1, uint64(len(controlTypes)))
	f, err := Decode(codec.AppendBytes(b, []byte("new")))
	if err != nil || len(f.Control) != 1 || f.Control[0] != nil {
		t.Fatalf("got %+v, %v", f, err)
	}
}

// FuzzDecode checks that no input panics, and that whatever is accepted
// encodes to something that decodes to the same.
func FuzzDecode(f *testing.F) {
	f.Add(fullFrame().Append(nil))
	f.Add((&Frame{}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		frame, err := Decode(b)
		if err != nil {
			return
		}
		for i, c := range frame.Control {
			if c == nil {
				frame.Control[i] = &Pong{}
			}
		}
		first := frame.Append(nil)
		again, err := Decode(first)
		if err != nil {
			t.Fatalf("cannot decode its own encoding: %v", err)
		}
		if !bytes.Equal(again.Append(nil), first) {
			t.Fatal("a second round trip changed the frame")
		}
	})
}
