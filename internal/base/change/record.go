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
	// Edited has Redis commands that turn a collection's last value into its new one, or none if only its expiry
	// has changed. They depend on no clock or chance.
	Edited Kind = 2
	// Deleted and Expired have nothing.
	Deleted Kind = 3
	Expired Kind = 4
	// Renamed has the database, in one byte, and the key whose value has moved here with its expiry. Both keys have one hash.
	Renamed Kind = 5
	// Lost has a reason, in words, why the request's changes could not be told. It makes a gap. It has no key, but with WhyValuesLost.
	Lost Kind = 6
)

// WhyValuesLost is the reason of a change that has a Lost record for each key that it has changed, and of its gap.
const WhyValuesLost = "a restore or a follower wrote more in one request than the feed can carry"

// Record is what a change did to one key.
type Record struct {
	Kind Kind
	// Type is the kind of the key's entries in a backup. It is zero for a key that is gone.
	Type uint8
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
	return append(BeginRecord(dst, r, len(r.Body)), r.Body...)
}

// BeginRecord adds all of a record but its body, which has some length and must follow.
func BeginRecord(dst []byte, r *Record, bodyLen int) []byte {
	dst = codec.AppendUints(dst, uint64(r.Kind), uint64(r.Type), uint64(r.DB), r.Hash, uint64(r.Expiry))
	return codec.AppendUints(codec.AppendBytes(dst, r.Key), uint64(bodyLen))
}

// AppendLost adds a record that is Lost, at any of its shard's hashes.
func AppendLost(dst []byte, hash uint64, why string) []byte {
	return AppendRecord(dst, &Record{Kind: Lost, Hash: hash, Body: []byte(why)})
}

// EachRecord visits a change's records in order. Their slices are parts of c.Records.
// A kind that this release does not know is an error, since to pass over it would lose a write.
func (c *Change) EachRecord(visit func(*Record) error) error {
	var record Record
	for r := codec.NewReader(c.Records); r.More(); {
		kind := r.Uint()
		record = Record{
			Kind: Kind(kind), Type: uint8(r.Uint()), DB: uint8(r.Uint()), Hash: r.Uint(),
			Expiry: cluster.Millis(r.Uint()), Key: r.Bytes(), Body: r.Bytes(),
		}
		if err := r.Err(); err != nil {
			return fmt.Errorf("change %d of shard %d: %w", c.Number, c.Shard, err)
		}
		if kind < uint64(Entire) || kind > uint64(Lost) {
			return fmt.Errorf("change %d of shard %d has a record of kind %d: use a newer release", c.Number, c.Shard, kind)
		}
		if err := visit(&record); err != nil {
			return err
		}
	}
	return nil
}

// WhyLost returns the reason of a change that is Lost, which then has no other kind of record, and otherwise nothing.
func (c *Change) WhyLost() (why string) {
	if len(c.Records) > 0 && Kind(c.Records[0]) == Lost {
		_ = c.EachRecord(func(r *Record) error { // whoever decodes the records reports any that are malformed
			why = string(r.Body)
			return nil
		})
	}
	return why
}
