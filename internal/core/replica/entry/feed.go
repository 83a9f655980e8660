package entry

import (
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// These items are for the feed of changes, and need cluster.Format8.
const (
	itemFeed     = 50 // the id of the feed that begins, or zero
	itemFeedRow  = 51 // a FeedRow
	itemFeedTrim = 52 // a FeedTrim
)

// AppendFeed has the shard keep its changes for a feed from here on, or with zero for none.
func AppendFeed(data []byte, id uint64) []byte { return codec.AppendUints(data, itemFeed, id) }

// FeedTrim deletes the shard's oldest changes, up to a row. Bytes is what the others take.
type FeedTrim struct {
	Row   uint64
	Bytes int64
}

// AppendFeedTrim adds one.
func AppendFeedTrim(data []byte, t FeedTrim) []byte {
	return codec.AppendUints(data, itemFeedTrim, t.Row, uint64(t.Bytes))
}

// FeedRow is the value of the shard's next row of changes, in pieces. It follows all the entry's other rows, since a
// piece may be the end of one's value. Each piece is a number, which is zero before bytes behind their length.
// Any other number is one more than the place of such a row, and then only the length follows.
type FeedRow struct {
	pieces  int
	encoded []byte
}

// BeginFeedRow starts one with so many pieces.
func BeginFeedRow(data []byte, pieces int) []byte {
	return codec.AppendUints(data, itemFeedRow, uint64(pieces))
}

// AppendOwnPiece adds a piece that is logged here.
func AppendOwnPiece(data, piece []byte) []byte { return codec.AppendBytes(append(data, 0), piece) }

// AppendSharedPiece adds a piece that is the last bytes of the entry's row at some place.
func AppendSharedPiece(data []byte, place, length int) []byte {
	return codec.AppendUints(data, uint64(place+1), uint64(length))
}

func readFeedRow(r *codec.Reader) FeedRow {
	row := FeedRow{pieces: r.Count(2)}
	start := *r
	for range row.pieces {
		if r.Uint() == 0 {
			r.Bytes()
		} else {
			r.Uint()
		}
	}
	row.encoded = start.Take(uint64(start.Len() - r.Len()))
	return row
}

// Pieces returns them, given the entry's rows in order. They are parts of the entry, or of those rows.
func (f FeedRow) Pieces(set []rows.Change) ([][]byte, error) {
	pieces, r := make([][]byte, f.pieces), codec.NewReader(f.encoded)
	for i := range pieces {
		place := r.Uint()
		if place == 0 {
			pieces[i] = r.Bytes()
			continue
		}
		length := r.Uint()
		if place > uint64(len(set)) || length > uint64(len(set[place-1].Value)) {
			return nil, codec.ErrMalformed
		}
		value := set[place-1].Value
		pieces[i] = value[len(value)-int(length):]
	}
	return pieces, r.Err()
}
