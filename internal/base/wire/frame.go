// Package wire defines the messages between nodes, gateways and commands, and
// their encoding. Messages travel in frames, one frame per peer and step, which
// is how work is batched across shards.
//
// The network may lose, delay and reorder frames. It may also repeat any
// message but a Request, which only its sender repeats.
package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

const (
	// Version is the version of the frame format.
	Version = 1
	// MaxFrameBytes bounds an encoded frame.
	MaxFrameBytes = 64 << 20
	// maxFrameItems bounds each list in a frame, and so what decoding allocates.
	maxFrameItems = 1 << 14
	headerBytes   = 1 + 5*8
)

// Header says who sent a frame to whom.
type Header struct {
	// Cluster is zero from a sender that does not know its cluster yet.
	Cluster cluster.ID
	From    cluster.NodeID
	Boot    cluster.BootID
	// To is zero for whoever listens at a seed address.
	To cluster.NodeID
	// Wall is the sender's own clock.
	Wall cluster.Millis
}

// Frame is a batch of messages from one process to another.
type Frame struct {
	Header
	Shard    []ShardMessage
	Requests []Request
	Replies  []Reply
	Control  []Control
}

// Append appends the frame's encoding to dst.
func (f *Frame) Append(dst []byte) []byte {
	dst = append(dst, Version)
	for _, v := range [...]uint64{uint64(f.Cluster), uint64(f.From), uint64(f.Boot), uint64(f.To), uint64(f.Wall)} {
		dst = binary.LittleEndian.AppendUint64(dst, v)
	}
	dst = appendList(dst, f.Shard, (*ShardMessage).append)
	dst = appendList(dst, f.Requests, (*Request).append)
	dst = appendList(dst, f.Replies, (*Reply).append)
	return appendList(dst, f.Control, appendControl)
}

// Decode parses a frame. The frame keeps b, which must not change afterwards.
func Decode(b []byte) (*Frame, error) {
	if len(b) < headerBytes {
		return nil, fmt.Errorf("frame header: %w", codec.ErrMalformed)
	}
	if b[0] != Version {
		return nil, fmt.Errorf("the peer speaks protocol version %d and this build speaks %d: run the same release on both", b[0], Version)
	}
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[1+8*i:]) }
	f := &Frame{Header: Header{
		cluster.ID(word(0)), cluster.NodeID(word(1)), cluster.BootID(word(2)), cluster.NodeID(word(3)), cluster.Millis(word(4)),
	}}
	r := codec.NewReader(b[headerBytes:])
	f.Shard = readList(&r, (*ShardMessage).read)
	f.Requests = readList(&r, (*Request).read)
	f.Replies = readList(&r, (*Reply).read)
	f.Control = readList(&r, readControl)
	if r.Err() != nil || r.More() {
		return nil, fmt.Errorf("frame body: %w", codec.ErrMalformed)
	}
	return f, nil
}

func appendList[T any](dst []byte, list []T, appendOne func(*T, []byte) []byte) []byte {
	dst = codec.AppendUints(dst, uint64(len(list)))
	for i := range list {
		dst = appendOne(&list[i], dst)
	}
	return dst
}

func readList[T any](r *codec.Reader, readOne func(*T, *codec.Reader)) []T {
	n := r.Count(2)
	if n > maxFrameItems {
		r.Fail()
	}
	if n == 0 || r.Err() != nil {
		return nil
	}
	list := make([]T, n)
	for i := range list {
		readOne(&list[i], r)
	}
	return list
}
