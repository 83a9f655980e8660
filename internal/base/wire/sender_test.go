package wire

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// testRoom has so many bytes left.
type testRoom int

func (r *testRoom) Take(bytes int) bool {
	if int(*r) < bytes {
		return false
	}
	*r -= testRoom(bytes)
	return true
}

func (r *testRoom) Give(bytes int) { *r += testRoom(bytes) }

func always(int) bool { return true }

// carry sends all the frames before any piece, and returns what arrives and the count of signs of life.
func carry(t *testing.T, room testRoom, frames ...*Frame) (arrived []*Frame, signs int) {
	var out Sender
	var b []byte
	for _, f := range frames {
		f.Header = Header{From: 7, Boot: 8}
		b = out.Append(b, f, always)
	}
	in, before := bytes.NewBuffer(out.AppendPieces(b, 1<<30)), room
	for r := (Receiver{Room: &room}); in.Len() > 0; {
		f, err := r.Next(in)
		if err != nil || f.Header != frames[0].Header {
			t.Fatalf("got %+v, %v", f, err)
		}
		if f.Arriving {
			signs++
		} else if !f.Empty() {
			arrived = append(arrived, f)
		}
	}
	if queued, copied := out.Backlog(); queued != 0 || copied != 0 || room != before {
		t.Fatalf("%d, %d and %d bytes are still counted", queued, copied, before-room)
	}
	return arrived, signs
}

func appendOf(shard cluster.ShardID, index uint64, sizes ...int) *Frame {
	m := ShardMessage{Kind: Append, Shard: shard, Index: index}
	for i, size := range sizes {
		m.Entries = append(m.Entries, &raftpb.Entry{
			Index: new(index + 1 + uint64(i)), Term: new(uint64(1)), Type: new(raftpb.EntryNormal), Data: bytes.Repeat([]byte{byte(size)}, size),
		})
	}
	return &Frame{Shard: []ShardMessage{m}}
}

func replyOf(seq uint64, size int) *Frame {
	return &Frame{Replies: []Reply{{Seq: seq, Body: bytes.Repeat([]byte{byte(seq)}, size)}}}
}

func TestWhatPassesALargeMessage(t *testing.T) {
	const large = 1<<20 + 1
	request := &Frame{Requests: []Request{{Seq: 1, Trail: Trail{5, 6}, Body: make([]byte, large)}}}
	for name, c := range map[string]struct {
		first, second *Frame
		passes        bool
	}{
		"another shard's append":       {appendOf(1, 0, 9, large), appendOf(2, 0, 9), true},
		"a less large append":          {appendOf(1, 0, large), appendOf(2, 0, large/4), true},
		"the shard's confirmation":     {appendOf(1, 0, large), &Frame{Shard: []ShardMessage{{Kind: ReadIndex, Shard: 1}}}, true},
		"a ping":                       {request, &Frame{Control: []Control{&Ping{}}}, true},
		"another session's request":    {request, &Frame{Requests: []Request{{Seq: 1}}}, true},
		"the shard's next append":      {appendOf(1, 0, large, 9), appendOf(1, 2), false},
		"an inquiry about it":          {request, &Frame{Requests: []Request{{Seq: 1, Trail: Trail{5, 6}, Inquiry: true}}}, false},
		"the answer to an inquiry":     {replyOf(1, large), &Frame{Replies: []Reply{{Seq: 1, Status: NotHeld}}}, false},
		"a later one of the same size": {replyOf(1, large), replyOf(2, large), false},
	} {
		want := []*Frame{c.first, c.second}
		got, signs := carry(t, 4*large, want...)
		if c.passes {
			slices.Reverse(want)
		}
		if !reflect.DeepEqual(got, want) || signs < large/PieceBytes {
			t.Errorf("%s: want passing to be %t; got %d frames, and %d signs of life", name, c.passes, len(got), signs)
		}
	}
}

func TestAStreamOfLesserMessagesStarvesNone(t *testing.T) {
	frames := []*Frame{replyOf(1, 1<<20)}
	for seq := range uint64(100) {
		frames = append(frames, replyOf(2+seq, 60<<10))
	}
	got, _ := carry(t, 2<<20, frames...)
	if at := slices.IndexFunc(got, func(f *Frame) bool { return f.Replies[0].Seq == 1 }); len(got) != len(frames) || at > 20 {
		t.Fatalf("the oldest came as number %d of %d", at, len(got))
	}
}

func TestALargeReplyThatIsOnItsWayIsNotQueuedAgain(t *testing.T) {
	if got, _ := carry(t, 4<<20, replyOf(1, 1<<20), replyOf(1, 1<<20)); len(got) != 1 {
		t.Fatalf("it came %d times", len(got))
	}
}

func TestAnEntryIsNotCopiedForEachFollower(t *testing.T) {
	var out Sender
	out.Append(nil, appendOf(1, 0, 1<<20), always)
	if queued, copied := out.Backlog(); queued < 1<<20 || copied > 64 {
		t.Fatalf("copied %d of %d bytes", copied, queued)
	}
}

func TestOnlyTheMessageThatGetsNoRoomIsLost(t *testing.T) {
	want := []*Frame{replyOf(1, 5), replyOf(2, 100<<10)}
	if got, _ := carry(t, 1<<19, replyOf(1, 1<<20), want[0], want[1]); len(got) != 2 || !reflect.DeepEqual(got[0], want[1]) || !reflect.DeepEqual(got[1], want[0]) {
		t.Fatalf("got %d frames", len(got))
	}
	claim := codec.AppendUints(nil, (freeBytes+1)<<1)
	if _, err := (&Receiver{Room: new(testRoom)}).Next(bytes.NewBuffer(claim)); !errors.Is(err, ErrNoRoom) {
		t.Errorf("a whole frame: got %v", err)
	}
}

// readAll returns the frames in b, and the error that ends them.
func readAll(t *testing.T, b []byte) (frames []*Frame, err error) {
	room := testRoom(2 * MaxFrameBytes)
	for r, in := (Receiver{Room: &room}), bytes.NewBuffer(b); ; {
		f, err := r.Next(in)
		if err != nil {
			if r.Close(); room != 2*MaxFrameBytes {
				t.Fatalf("room of %d is left", room)
			}
			return frames, err
		}
		if !f.Empty() {
			frames = append(frames, f)
		}
	}
}

func inPieces() []byte {
	var out Sender
	return out.AppendPieces(out.Append(nil, replyOf(1, LargeBytes), always), 1<<20)
}

func TestNoFlippedBitIsDelivered(t *testing.T) {
	good := inPieces()
	for _, from := range []int{0, PieceBytes, len(good) - 64} {
		for bit := range 8 * 64 {
			b := bytes.Clone(good)
			b[from+bit/8] ^= 1 << (bit % 8)
			if frames, _ := readAll(t, b); len(frames) > 0 {
				t.Fatalf("bit %d after byte %d", bit, from)
			}
		}
	}
}

func TestLengthAloneAllocatesLittle(t *testing.T) {
	for _, prefix := range [][]uint64{{MaxFrameBytes << 1}, {PieceBytes<<1 | 1, 1, MaxFrameBytes}} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := readAll(t, fmt.Append(codec.AppendUints(nil, prefix...), "sum and a little"))
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, io.ErrUnexpectedEOF) || spent > MaxFrameBytes/8 {
			t.Fatalf("allocated %d bytes, with error %v", spent, err)
		}
	}
}

func FuzzReceiver(f *testing.F) {
	f.Add(new(Sender).Append(nil, fullFrame(), always))
	f.Add(inPieces())
	f.Fuzz(func(t *testing.T, b []byte) { _, _ = readAll(t, b) })
}
