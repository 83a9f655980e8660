package command

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// This file has the commands by which a shipper runs the feed of changes.

func init() {
	RegisterHidden("_feed", 2, Write|PassesDoor, KeyRange{}, ofShipper(switchFeed))
	RegisterHidden("_setfeednote", 2, Write|PassesDoor, KeyRange{}, ofShipper(setFeedNote))
	RegisterHidden("_feednote", 1, 0, KeyRange{}, tellFeedNote)
}

var feedNoteName = []byte{keyspace.OfNote, 'f'}

// FeedArgs is the write that has a shard keep its changes for a feed, or with zero for none.
// The shard gives up those that it has kept for another.
func FeedArgs(id change.FeedID) Args {
	return Args{[]byte("_feed"), codec.AppendUints(nil, uint64(id))}
}

// SetFeedNoteArgs is the write that leaves a shipper's note in a shard, or with no bytes removes it.
func SetFeedNoteArgs(note []byte) Args { return Args{[]byte("_setfeednote"), note} }

// FeedNoteArgs is the read of that note.
func FeedNoteArgs() Args { return Words("_feednote") }

func ofShipper(run func(*Request, Args) error) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		if x.Format < cluster.Format8 {
			return Errorf("the feed of changes needs cluster format 8: finish upgrading every node")
		}
		if !x.Operator {
			return Errorf("only an operator's request may begin or end the feed of changes")
		}
		return run(x, args)
	}
}

// switchFeed is "_feed id".
func switchFeed(x *Request, args Args) error {
	r := codec.NewReader(args[1])
	id := r.Uint()
	if r.Err() != nil {
		return ErrMalformed
	}
	x.Feed = &id
	return x.OK()
}

// setFeedNote is "_setfeednote note".
func setFeedNote(x *Request, args Args) error {
	h, err := x.ShardRow(feedNoteName)
	if err == nil && len(args[1]) > 0 {
		h.Kind, h.Payload = keyspace.StringKind, args[1]
		x.PutExcused(&h)
	} else if err == nil && h.Exists() {
		x.RemoveHead(&h)
	}
	return cmp.Or(err, x.OK())
}

// tellFeedNote is "_feednote".
func tellFeedNote(x *Request, _ Args) error {
	h, err := x.ShardRow(feedNoteName)
	return cmp.Or(err, x.Bulk(h.Payload))
}
