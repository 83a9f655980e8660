package change

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// fetchTag starts a Fetch and its Page. Commands and the steps of transactions start with other bytes.
// rewoundTag starts a Page that is Rewound, which only a fetch with a Mark can get.
const fetchTag, rewoundTag = 0x10, 0x11

// FeedID tells one place's feed from another's. A cluster ships to one at a time. Zero is none.
type FeedID uint64

// Fetch is the body of a read, by which a shipper asks a shard's leader for saved changes.
type Fetch struct {
	Feed  FeedID
	Shard cluster.ShardID
	// After is the Number of the last change that the shipper has. Shipped is the last that the shard need not keep.
	After, Shipped uint64
	// Seen, unless it is zero, is the latest change that the shipper has had from the shard. Release 0.10 ignores it.
	Seen Mark
	// Old means that the shipper is of that release, and would misread a change's Lead. Encode takes no notice of it.
	Old bool
}

// IsFetch reports whether a request's body is a Fetch.
func IsFetch(body []byte) bool { return len(body) > 0 && body[0] == fetchTag }

// Encode returns the body.
func (f Fetch) Encode() []byte {
	return codec.AppendUints(make([]byte, 0, 64), fetchTag, uint64(f.Feed), uint64(f.Shard), f.After, f.Shipped, f.Seen.Number, f.Seen.Sum)
}

// DecodeFetch reads a body. A malformed one asks for no feed.
func DecodeFetch(body []byte) Fetch {
	r := codec.NewReader(body[1:])
	f := Fetch{Feed: FeedID(r.Uint()), Shard: cluster.ShardID(r.Uint()), After: r.Uint(), Shipped: r.Uint()}
	f.Old = !r.More()
	if !f.Old {
		f.Seen = Mark{Number: r.Uint(), Sum: r.Uint()}
	}
	if r.Err() != nil {
		return Fetch{}
	}
	return f
}

// Page answers a Fetch. It has changes only if its Feed and Shard are those that were asked for.
type Page struct {
	Feed FeedID
	// Shard is the one that has the hash that was asked. It is a forebear of the wanted one if a recovery has undone a split.
	Shard cluster.ShardID
	Depth cluster.Depth
	// From is the Number before the first change here. If it is not the fetch's After, changes are missing.
	From uint64
	// Rewound means that the shard has gone back to before the change that the shipper has Seen, as when it starts from a snapshot.
	// The page then begins with the oldest change that the shard has.
	Rewound bool
	// Newborn means that the shard had no change before those here, and that a split made it while the feed was on.
	Newborn bool
	// BornAfter is the Number of its parent's last change before that split, or zero.
	BornAfter uint64
	// More means that the shard has later changes. Otherwise these end with every write that was acknowledged before
	// the fetch was sent, and Prepared has the transactions that had locks just then.
	More     bool
	Prepared []wire.TxnID
	// Backlog is the bytes of changes that the shard keeps.
	Backlog int64
	Changes []Change
}

// AppendHeader encodes all of a page but its changes, which follow one after another.
func (p *Page) AppendHeader(dst []byte) []byte {
	tag := uint64(fetchTag)
	if p.Rewound {
		tag = rewoundTag
	}
	dst = codec.AppendUints(dst, tag, uint64(p.Feed), uint64(p.Shard), uint64(p.Depth), p.From, codec.Flag(p.Newborn), p.BornAfter)
	dst = codec.AppendUints(dst, codec.Flag(p.More), uint64(p.Backlog), uint64(len(p.Prepared)))
	for _, id := range p.Prepared {
		dst = codec.AppendUints(dst, id.Session, id.Number)
	}
	return dst
}

// DecodePage reads a reply. The changes' records are parts of it.
func DecodePage(body []byte) (Page, error) {
	r := codec.NewReader(body)
	tag := r.Uint()
	if tag != fetchTag && tag != rewoundTag {
		r.Fail()
	}
	p := Page{
		Feed: FeedID(r.Uint()), Shard: cluster.ShardID(r.Uint()), Depth: cluster.Depth(r.Uint()), From: r.Uint(),
		Newborn: r.Bool(), BornAfter: r.Uint(), More: r.Bool(), Backlog: int64(r.Uint()), Rewound: tag == rewoundTag,
	}
	for range r.Count(2) {
		p.Prepared = append(p.Prepared, readTxnID(&r))
	}
	for r.More() {
		c := Read(&r)
		p.Changes = append(p.Changes, c)
		if c.Shard != p.Shard || c.Number != p.From+uint64(len(p.Changes)) {
			r.Fail()
		}
	}
	return p, r.Err()
}
