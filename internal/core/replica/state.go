package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/membership"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
)

// stateFormat is the version of State and of the log entries that follow it.
const stateFormat = 1

// blankBit is set in a Life, and in a doubt, while the replica is known to lack
// something that it may once have promised: it was made from a snapshot, or lost
// part of its log. Log records written after its admission have the bit clear.
const blankBit = 1

// State is all of a replica but its rows and log, as of one log position. It is
// stored with each checkpoint, and heads each snapshot.
type State struct {
	Format  int
	Life    uint64
	Replica cluster.ReplicaID
	Hard    disk.HardState

	Applied, AppliedTerm uint64
	Config               cluster.Config
	Admissions           membership.Admissions `cbor:",omitempty"`
	Ledger               serve.Ledger
	// Splits has the entries that split the shard. Hollow means that the replica has missed its split: see hollow.go.
	Splits []wire.LogEnd `cbor:",omitempty"`
	Hollow bool          `cbor:",omitempty"`
	// Relic means that a hollow replica has rows from before its split, which only a recovery uses.
	Relic bool `cbor:",omitempty"`
	// Tail is the log after Applied, in a salvaged copy or one that was pledged, until its first checkpoint.
	Tail tail `cbor:",omitempty"`
}

// log returns the log that a state starts with.
func (s *State) log() raftLog {
	l := raftLog{prevIndex: s.Applied, prevTerm: s.AppliedTerm}
	if len(s.Tail) > 0 {
		l.append(s.Tail)
	}
	return l
}

// DecodeState parses a stored or copied state.
func DecodeState(b []byte) (State, error) {
	var s State
	// It has passed a checksum, so whatever does not fit is no damage.
	err := codec.UnmarshalStrict(b, &s)
	if err == nil && s.Format != stateFormat {
		err = fmt.Errorf("format %d", s.Format)
	}
	if err != nil {
		return State{}, fmt.Errorf("the replica is from a later release (%w): run a newer release", err)
	}
	if s.Applied == 0 || s.AppliedTerm == 0 || (len(s.Tail) > 0 && s.Tail[0].GetIndex() != s.Applied+1) {
		return State{}, fmt.Errorf("replica at no log position: %w", codec.ErrMalformed)
	}
	if !s.Ledger.Reopen(s.Applied) {
		return State{}, fmt.Errorf("replica with an empty session: %w", codec.ErrMalformed)
	}
	return s, s.Config.Validate()
}

// firstState returns a shard before any write.
func firstState(id cluster.ReplicaID, config cluster.Config) State {
	return State{Format: stateFormat, Replica: id, Hard: disk.HardState{Term: 1, Commit: 1}, Applied: 1, AppliedTerm: 1, Config: config}
}

// laterHardState merges two hard states of one replica.
func laterHardState(a, b disk.HardState) disk.HardState {
	commit := max(a.Commit, b.Commit)
	if b.Term > a.Term || (b.Term == a.Term && b.Vote != 0) {
		a = b
	}
	a.Commit = commit
	return a
}

// tail is the unapplied entries of a log. They are stored as part of the state, so no crash parts them from its rows.
type tail []*raftpb.Entry

// MarshalBinary implements encoding.BinaryMarshaler.
func (t tail) MarshalBinary() ([]byte, error) {
	if len(t) == 0 {
		return nil, nil // so that the field is left out
	}
	return wire.AppendEntries(nil, t), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *tail) UnmarshalBinary(b []byte) error {
	r := codec.NewReader(slices.Clone(b))
	*t = wire.ReadEntries(&r)
	return r.Err()
}
