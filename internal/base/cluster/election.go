package cluster

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// Election records what the voters of a revival's leader had in their logs. It needs Format8.
//
// That leader takes no write until its revival has committed. So a listed voter that has a later write, and lacks
// the revival, is not the disk that voted: a clone voted in its place. docs/replication.md has the argument.
type Election struct {
	_ struct{} `cbor:",toarray"`
	// None of the Voters had a write after the entry with WriteTerm and WriteIndex.
	WriteTerm, WriteIndex uint64
	// Term is the one that the leader won.
	Term uint64
	// Voters has zeros in its unused places. It is an array so that revivals can be compared.
	Voters [MaxMembers]ReplicaID
}

// WithVoters returns a copy of the record that lists some members of a configuration.
func (e *Election) WithVoters(c *Config, voters MemberSet) *Election {
	record := *e
	clear(record.Voters[:])
	for i, m := range c.Members {
		if voters.Has(i) {
			record.Voters[i] = m.ID
		}
	}
	return &record
}

// Lists reports whether a replica is among the voters.
func (e *Election) Lists(id ReplicaID) bool { return slices.Contains(e.Voters[:], id) }

// plainRevival is a Revival without its methods, and so without its Election. That is the form of release 0.9.
type plainRevival Revival

// electedRevival is the stored form of a Revival that has an Election.
type electedRevival struct {
	_        struct{} `cbor:",toarray"`
	Revival  plainRevival
	Election Election
}

// MarshalCBOR writes a revival without an election as release 0.9 does.
func (r Revival) MarshalCBOR() ([]byte, error) {
	if r.Election == (Election{}) {
		return codec.Marshal(plainRevival(r)), nil
	}
	return codec.Marshal(electedRevival{Revival: plainRevival(r), Election: r.Election}), nil
}

// UnmarshalCBOR reads both forms, which are arrays of different lengths.
func (r *Revival) UnmarshalCBOR(data []byte) error {
	*r = Revival{}
	if codec.Unmarshal(data, (*plainRevival)(r)) == nil {
		return nil
	}
	var elected electedRevival
	err := codec.Unmarshal(data, &elected)
	*r = Revival(elected.Revival)
	r.Election = elected.Election
	return err
}
