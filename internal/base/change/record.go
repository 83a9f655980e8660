package change

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// Kind says what became of a record's key. Files store these numbers.
type Kind uint8

// The kinds, each with what the record's Body holds.
const (
	// Entire has a key, a loaded script or a token, as a backup's entry. A large key takes several records in a row.
	Entire Kind = 1
	// Edited has Redis commands that turn a collection's last value into its new one. They depend on no clock or chance.
	Edited Kind = 2
	// Deleted and Expired have nothing.
	Deleted Kind = 3
	Expired Kind = 4
	// Renamed has the database, in one byte, and the key whose value has moved here. Both keys have one hash.
	Renamed Kind = 5
	// Doubted has nothing, and no key: a restore has put the shard's tokens in doubt.
	Doubted Kind = 6
)

// Record is what a change did to one key.
type Record struct {
	Kind Kind
	// Hash is the key's. It is stored, since a token's does not follow from its name.
	Hash uint64
	DB   uint8
	Key  []byte
	// Expiry is the date at which the key now expires, or zero for never.
	Expiry cluster.Millis
	Body   []byte
}

// AppendRecord adds a record to a change's Records.
func AppendRecord(dst []byte, r *Record) []byte {
	dst = codec.AppendUints(dst, uint64(r.Kind), uint64(r.DB), r.Hash, uint64(r.Expiry))
	return codec.AppendBytes(codec.AppendBytes(dst, r.Key), r.Body)
}

// EachRecord visits a change's records in order. Their slices are parts of c.Records.
// A kind that this release does not know is an error, since to pass over it would lose a write.
func (c *Change) EachRecord(visit func(*Record) error) error {
	var record Record
	for r := codec.NewReader(c.Records); r.More(); {
		kind, db := r.Uint(), r.Uint()
		record = Record{Kind: Kind(kind), DB: uint8(db), Hash: r.Uint(), Expiry: cluster.Millis(r.Uint()), Key: r.Bytes(), Body: r.Bytes()}
		if err := r.Err(); err != nil {
			return fmt.Errorf("change %d of shard %d: %w", c.Number, c.Shard, err)
		}
		if kind < uint64(Entire) || kind > uint64(Doubted) {
			return fmt.Errorf("change %d of shard %d has a record of kind %d: use a newer release", c.Number, c.Shard, kind)
		}
		if err := visit(&record); err != nil {
			return err
		}
	}
	return nil
}
