package command

import (
	"encoding/binary"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// staged is a transaction's changes to one shard, from its prepare until its commit. It leaves out
// the shard's row of counts, which other writes go on changing, and has the keys added in its place.
type staged struct {
	addedKeys [Databases]int64
	effects   eval.Effects
	changes   []rows.Change
}

// Staged changes leave this much of a request's limits for the rows of counts.
const stagedSpareRows, stagedSpareBytes = 2 * Databases, 8 << 10

// add takes in the last change to a row, given what a key's own row held before.
func (s *staged) add(c rows.Change, old []byte) {
	if c.Value == nil && old == nil && isHead(c.Key) {
		return
	}
	s.changes = append(s.changes, c)
	switch h := keyspace.ParseHead(c.Key); h.Class {
	case keyspace.KeyRows:
		h.Stored, _ = keyspace.DecodeRecord(old)
		h.Record, _ = keyspace.DecodeRecord(c.Value)
		s.addedKeys[h.DB] += int64(codec.Flag(h.Exists())) - int64(codec.Flag(h.Stored.Kind != keyspace.Absent))
		s.effects.NextExpiry = cluster.Earliest(s.effects.NextExpiry, h.NextExpiry())
	case keyspace.StagedRows:
		if h.Lockable() {
			h.Record, _ = keyspace.DecodeRecord(c.Value)
		}
		s.effects.NextExpiry = cluster.Earliest(s.effects.NextExpiry, h.Expiry)
	case keyspace.GarbageRows:
		s.effects.Dead = true
	}
}

// amend gives one of the changes another value.
func (s *staged) amend(c *rows.Change, value []byte) {
	s.effects.AddedBytes += int64(len(value) - len(c.Value))
	c.Value = value
}

// isHead reports whether a row is a key's own, or a token's.
func isHead(row []byte) bool {
	h := keyspace.ParseHead(row)
	return h.Lockable()
}

// isBeyondClients reports whether a change is to a row that no client's command writes: those of follows, restores, counts and stored scripts.
func isBeyondClients(c rows.Change) bool {
	h := keyspace.ParseHead(c.Key)
	return h.Class == keyspace.SharedRows || (h.Class == keyspace.StagedRows && (len(h.Name) == 0 || !slices.Contains([]byte{keyspace.OfAlarm, keyspace.OfEdits, keyspace.OfEvent, keyspace.OfExchange, keyspace.OfToken, keyspace.OfTrace}, h.Name[0])))
}

func (s *staged) encode() ([]byte, error) {
	size, growth := 0, 0
	for _, c := range s.changes {
		size, growth = size+c.Size(), growth+unstagedGrowth(c)
	}
	if len(s.changes) > keyspace.MaxChanges-stagedSpareRows || size+growth > eval.MaxChangeBytes-stagedSpareBytes {
		return nil, keyspace.ErrWork
	}
	b := make([]byte, 0, 64+size+6*len(s.changes))
	for _, n := range s.addedKeys {
		b = binary.AppendVarint(b, n)
	}
	e := &s.effects
	b = binary.AppendVarint(binary.AppendVarint(b, e.AddedBytes), e.ExcusedBytes)
	b = binary.AppendVarint(b, e.StoredBytes)
	b = codec.AppendUints(b, uint64(e.NextExpiry), codec.Flag(e.Dead))
	for _, c := range s.changes {
		if b = codec.AppendUints(codec.AppendBytes(b, c.Key), codec.Flag(c.Value != nil)); c.Value != nil {
			b = codec.AppendBytes(b, c.Value)
		}
	}
	return b, nil
}

func decodeStaged(b []byte, within rows.Span) (s staged, err error) {
	r := codec.NewReader(b)
	for db := range s.addedKeys {
		s.addedKeys[db] = r.Int()
	}
	s.effects = eval.Effects{AddedBytes: r.Int(), ExcusedBytes: r.Int(), StoredBytes: r.Int(), NextExpiry: cluster.Millis(r.Uint()), Dead: r.Bool()}
	for r.More() {
		c := rows.Change{Key: r.Bytes()}
		if r.Bool() {
			c.Value = r.Bytes()
		}
		if len(c.Key) < keyspace.NameOffset || !within.Contains(c.Key) {
			return s, ErrMalformed
		}
		s.changes = append(s.changes, c)
	}
	return s, MalformedIf(r.Err())
}

// takeBack returns each row's last change, and undoes them all.
func takeBack(tx *rows.Tx) *rows.Layer {
	last := rows.NewLayer()
	for _, c := range tx.Changes() {
		last.Set(c)
	}
	tx.Rollback(0)
	return last
}

// stageOwnChanges turns what a call has written into staged changes.
func stageOwnChanges(call *eval.Call) ([]byte, error) {
	var s staged
	takeBack(&call.Tx).All(func(c rows.Change) bool {
		var old []byte
		if isHead(c.Key) {
			old, _ = call.Tx.Get(c.Key)
		}
		s.add(c, old)
		return true
	})
	s.effects.AddedBytes, s.effects.ExcusedBytes, s.effects.StoredBytes = call.AddedBytes, call.ExcusedBytes, call.StoredBytes
	return s.encode()
}

// Stage adds the changes that a Computed has for the share's shard, whose keys the transaction has locked or required.
// The shard's later scripts get a later time than these commands were told.
func (s *Share) Stage(changes []byte, told eval.Micros) {
	s.Add(0, Args{[]byte("_stage"), changes, codec.AppendUints(nil, uint64(told))})
}

// stageChanges is "_stage changes told".
func stageChanges(x *Request, args Args) error {
	err := x.stage(args)
	if err != nil && !x.Unfinished {
		x.Refused = err // or the try would count, and its transaction could commit without these changes
	}
	return err
}

func (x *Request) stage(args Args) error {
	s, err := decodeStaged(args[1], x.Span)
	if err != nil || x.sharing == nil || slices.ContainsFunc(s.changes, isBeyondClients) {
		return ErrMalformed
	} else if len(s.changes) > keyspace.LightWork && x.Lane < eval.Large {
		return x.NeedLane(eval.Large)
	}
	told := codec.NewReader(args[2])
	x.Clock.Pass(eval.Micros(told.Uint()))
	if err := s.doubtTokens(x); err != nil {
		return err
	}
	if err := s.notePublications(x); err != nil {
		return err
	}
	s.restamp(x)
	if x.sharing.staged, err = s.encode(); err != nil {
		return err
	}
	s.addEffectsTo(x)
	return x.OK()
}

// applyChanges is "_apply changes", which commits them. They were held to the limits when they were staged.
func applyChanges(x *Request, args Args) error {
	if x.Owner == nil || x.sharing != nil { // a shard makes this command itself, of what it has prepared
		return ErrMalformed
	}
	x.Admitted = true
	s, err := decodeStaged(args[1], x.Span)
	if err != nil {
		return err
	} else if len(s.changes) > keyspace.LightWork && x.Lane < eval.Large {
		return x.NeedLane(eval.Large)
	}
	s.addEffectsTo(x)
	start := len(x.Tx.Changes())
	var edits []byte
	for _, c := range s.changes {
		switch {
		case c.Value == nil:
			x.Tx.Delete(c.Key)
		case isStagedEdits(c):
			edits = append(edits, c.Value...)
		case isStagedTrace(c):
			leaveTrace(x, keyspace.ParseHead(c.Key), senderIn(c.Value))
		case !(events{x}).unstage(c):
			x.Tx.Put(c.Key, c.Value)
		}
	}
	if x.Feeding {
		x.touchCommitted(start, edits)
	}
	return x.OK()
}

func (s *staged) addEffectsTo(x *Request) {
	for db, n := range s.addedKeys {
		x.CountKeys(keyspace.DB(db), n)
	}
	e, put := &s.effects, int64(0)
	for _, c := range s.changes {
		if c.Value != nil {
			put += int64(c.Size())
		}
	}
	x.StoredBytes += min(e.StoredBytes, put) // the figure may be that of several shards
	x.AddedBytes, x.ExcusedBytes = x.AddedBytes+e.AddedBytes, x.ExcusedBytes+e.ExcusedBytes
	x.NextExpiry, x.Dead = cluster.Earliest(x.NextExpiry, e.NextExpiry), x.Dead || e.Dead
}

// StagedRows returns the changes of a prepared transaction's commit, in the order of their rows, and how many keys they add.
func StagedRows(commit []byte, within rows.Span) (changes []rows.Change, addedKeys int64, err error) {
	if len(commit) == 0 {
		return nil, 0, nil
	}
	r := codec.NewReader(commit[min(HeaderLen, len(commit)):])
	args, err := ReadArgs(&r, nil)
	if err != nil || len(args) != 2 {
		return nil, 0, ErrMalformed
	}
	s, err := decodeStaged(args[1], within)
	for _, n := range s.addedKeys {
		addedKeys += n
	}
	return s.changes, addedKeys, err
}
