package command

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// This file applies a backup's entries and the feed's records, in a Replay or in a shard that follows a feed.
// The request must be Following, so that nothing expires between two records.

// ApplyEntry replaces the key, token or script that has an entry's name. A key's entries must come in order.
func ApplyEntry(x *Request, e *Entry) error {
	if e.IsKey() {
		restorer := NewRestorer(x, RestoreRules{Overwrite: true})
		return restorer.Apply(e)
	}
	h, err := loadTokenOrScript(x, e.Kind, e.Name)
	if err != nil {
		return err
	}
	e.shift(x.Ahead - x.Lead)
	h.Record = keyspace.Record{Kind: keyspace.StringKind, Expiry: e.Expiry, Payload: e.Values[0]}
	x.Save(&h)
	return nil
}

func loadTokenOrScript(x *Request, kind EntryKind, name []byte) (keyspace.Head, error) {
	if kind == ScriptEntry {
		return x.LoadRow(keyspace.ScriptRows, name)
	}
	if len(name) <= hashLen {
		return keyspace.Head{}, ErrMalformed
	}
	entry := Entry{Kind: kind, Name: name}
	return x.LoadHead(tokenHead(name[hashLen:], entry.Hash()))
}

// IsGatewaysToken reports whether an entry's or a record's type and name are those of a gateway's own token.
// No gateway repeats a request in another cluster, so that has no use for the token.
func IsGatewaysToken(kind EntryKind, name []byte) bool {
	return kind == TokenEntry && len(name) > hashLen && isHiddenToken(name[hashLen:])
}

// IsMirrored reports whether a head is of a kind that a cluster takes from another's feed.
func IsMirrored(h *keyspace.Head) bool {
	return h.Class == keyspace.KeyRows || h.IsScript() || isClientsToken(h)
}

// ApplyRecord makes the change of a record, but for its CommandsAfter. It fails if the record does not fit what the key holds.
func ApplyRecord(x *Request, record *change.Record) error {
	kind := EntryKind(record.Type)
	switch {
	case record.Kind == change.Lost:
		return fmt.Errorf("it is missing: %s", record.Body)
	case record.Kind == change.Entire:
		e, err := DecodeEntry(record.Body)
		if err != nil {
			return err
		}
		return ApplyEntry(x, &e)
	case kind == TokenEntry || kind == ScriptEntry:
		h, err := loadTokenOrScript(x, kind, record.Key)
		if err == nil && h.Exists() {
			x.Remove(&h)
		}
		return err
	}
	return applyToKey(x, record)
}

func applyToKey(x *Request, record *change.Record) error {
	if record.DB >= Databases || (record.Kind == change.Renamed && (len(record.Body) == 0 || record.Body[0] >= Databases)) {
		return ErrMalformed
	}
	h, err := x.LoadIn(keyspace.DB(record.DB), record.Key)
	switch {
	case err != nil:
		return err
	case record.Kind == change.Renamed:
		return moveHere(x, keyspace.DB(record.Body[0]), record.Body[1:], &h)
	case record.Kind == change.Edited && !h.Exists():
		return errNoKey
	case record.Kind != change.Edited && h.Exists():
		x.Remove(&h)
	}
	return nil
}

func moveHere(x *Request, db keyspace.DB, key []byte, to *keyspace.Head) error {
	from, err := x.LoadIn(db, key)
	if err == nil && (!from.Exists() || from.Hash != to.Hash) {
		err = errNoKey
	}
	if err == nil {
		x.Transfer(&from, to)
	}
	return err
}

// CommandsAfter returns the commands that complete an Edited record: its edits, and then its expiry.
// Together they may be too much for one request.
func CommandsAfter(r *change.Record) ([]Args, error) {
	if r.Kind != change.Edited {
		return nil, nil
	}
	edits, err := EditsOf(r)
	return append(edits, expiryArgs(r.Key, r.Expiry)), err
}

func expiryArgs(key []byte, expiry cluster.Millis) Args {
	if expiry == 0 {
		return Args{[]byte("persist"), key}
	}
	return Args{[]byte("pexpireat"), key, keyspace.Number(expiry)}
}

// EditsOf returns the commands in an Edited record.
func EditsOf(r *change.Record) (commands []Args, err error) {
	for in := codec.NewReader(r.Body); in.More(); {
		args, err := ReadArgs(&in, nil)
		if err != nil {
			return nil, err
		}
		commands = append(commands, args)
	}
	return commands, nil
}
