package wire

import (
	"bytes"
	"reflect"
	"runtime"
	"slices"
	"strings"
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
	full := fullFrame()
	// The transport guards a frame's length, so a cut between sections cannot happen.
	for _, f := range []*Frame{{Shard: full.Shard}, {Requests: full.Requests}, {Replies: full.Replies}, {Control: full.Control}} {
		whole := f.Append(nil)
		for n := range whole {
			if _, err := Decode(whole[:n]); err == nil && n != len(emptyFrame) {
				t.Fatalf("accepted the first %d of %d bytes", n, len(whole))
			}
		}
	}
	for name, b := range map[string][]byte{
		"trailing byte":    append(full.Append(nil), 0),
		"impossible list":  codec.AppendUints(bytes.Clone(emptyFrame), 1<<40),
		"repeated section": codec.AppendUints(bytes.Clone(emptyFrame), 1<<sectionBits|replySection, 0, 1<<sectionBits|replySection, 0),
		"too many items":   (&Frame{Replies: make([]Reply, maxFrameItems+1)}).Append(nil),
		"oversized body":   (&Frame{Requests: []Request{{Body: make([]byte, MaxRequestBytes+1)}}}).Append(nil),
	} {
		if _, err := Decode(b); err == nil {
			t.Errorf("accepted a frame with: %s", name)
		}
	}
}

var emptyFrame = new(Frame).Append(nil)

// A field that is added to a type but not to its encoding would be lost without a sign.
func TestEveryNumberIsEncoded(t *testing.T) {
	want := &Frame{Shard: make([]ShardMessage, 1), Requests: make([]Request, 1), Replies: make([]Reply, 1)}
	for _, message := range []any{&want.Header, &want.Shard[0], &want.Requests[0], &want.Replies[0]} {
		v := reflect.ValueOf(message).Elem()
		for i := range v.NumField() {
			switch field := v.Field(i); {
			case field.CanUint():
				field.SetUint(uint64(i + 1))
			case field.CanInt():
				field.SetInt(int64(i + 1))
			case field.Kind() == reflect.Bool:
				field.SetBool(true)
			case field.Kind() == reflect.Array:
				for j := range field.Len() {
					field.Index(j).SetUint(uint64(100*i + j))
				}
			}
		}
	}
	if got, err := Decode(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func TestALaterBuildsFieldsAndKindsAreSkipped(t *testing.T) {
	later := func(b []byte, body string, known ...uint64) []byte {
		numbers := make([]uint64, 62)
		copy(numbers, known)
		numbers[50], numbers[61] = 1<<63, 7
		return codec.AppendRecord(b, numbers, []byte(body), nil, []byte("new"))
	}
	b := later(nil, "", 0, 9)
	b = codec.AppendUints(b, 3<<sectionBits+shardSection)
	b = later(b, "not entries", uint64(unknownShardKind))
	b = later(b, "", 256+uint64(Vote))
	b = later(b, "", uint64(ReadIndex), 5)
	b = later(codec.AppendUints(b, 1<<sectionBits|requestSection), "get", 1)
	b = later(codec.AppendUints(b, 1<<sectionBits|replySection), "ok", 1, 0, 0, 0, 256)
	b = codec.AppendBytes(codec.AppendUints(b, 1<<sectionBits|controlSection, uint64(len(controlTypes))), []byte("new"))
	b = later(later(codec.AppendUints(b, 2<<sectionBits|15), "a"), "b")
	want := &Frame{
		Header: Header{Cluster: 9}, Shard: []ShardMessage{{Kind: ReadIndex, Shard: 5}}, Requests: []Request{{Seq: 1, Body: []byte("get")}},
		Replies: []Reply{{Seq: 1, Status: 255, Body: []byte("ok")}}, Control: []Control{},
	}
	if got, err := Decode(b); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func TestAStreamSaysWhatIsConstantOnce(t *testing.T) {
	var out, in Stream
	f := &Frame{Header: Header{Cluster: 1 << 63, From: 1 << 62, Boot: 1 << 61, Wall: 1_800_000_000_000}}
	for i, step := range []struct {
		change func()
		bytes  int
	}{
		{func() {}, 35},
		{func() {}, 1},
		{func() { f.Wall -= 60 }, 2},
		{func() { f.To = 5 }, 2},
		{func() { f.To, f.Boot = 0, 0 }, 11},
		{func() {
			f.Shard = []ShardMessage{{Kind: ReadIndex, Shard: 9, From: 1, To: 2, Term: 3, Index: 4, Commit: 5}}
		}, 11},
	} {
		step.change()
		b := out.Append(nil, f)
		if got, err := in.Decode(b); err != nil || !reflect.DeepEqual(got, f) || len(b) != step.bytes {
			t.Fatalf("frame %d took %d bytes, want %d, and read as %+v, %v", i, len(b), step.bytes, got, err)
		}
	}
}

func TestVersionsAgreeOrNameTheSideToUpgrade(t *testing.T) {
	ours := Versions{3, 5}
	for peer, want := range map[Versions]uint8{{1, 3}: 3, {4, 4}: 4, {5, 9}: 5} {
		if got, err := ours.Agree(peer); got != want || err != nil {
			t.Errorf("with %v: got %d, %v", peer, got, err)
		}
	}
	for peer, want := range map[Versions]string{{1, 2}: "upgrade the peer", {6, 7}: "upgrade this program"} {
		if _, err := ours.Agree(peer); err == nil || !strings.HasSuffix(err.Error(), want) {
			t.Errorf("with %v: got %v", peer, err)
		}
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

// recycledFrame leaves a frame for the next Decode to reuse, as far as a pool does.
func recycledFrame(t *testing.T, b []byte) (kept Frame) {
	f, err := new(Stream).DecodeCopy(b)
	if err != nil {
		t.Fatal(err)
	}
	kept = Frame{Header: f.Header, Shard: slices.Clone(f.Shard), Requests: slices.Clone(f.Requests), Replies: slices.Clone(f.Replies), Control: slices.Clone(f.Control)}
	f.Recycle()
	return kept
}

func TestCopiesOfMessagesOutliveTheirFrameAndBuffer(t *testing.T) {
	defer runtime.GC() // twice empties the pool, whose empty lists other tests would tell from nil ones
	defer runtime.GC()
	want := fullFrame()
	b := want.Append(nil)
	got := recycledFrame(t, b)
	clear(b)
	short := &Frame{Replies: []Reply{{Seq: 9}}}
	if next := recycledFrame(t, short.Append(nil)); !bytes.Equal(next.Append(nil), short.Append(nil)) {
		t.Errorf("the next frame read as %+v", next)
	}
	if !bytes.Equal(got.Append(nil), want.Append(nil)) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}
