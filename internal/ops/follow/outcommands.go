package follow

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file turns a base's entries and a feed's records into the commands of a Redis server.
//
// That server expires keys by itself, while a renewal may be on its way, and a later edit would then make a key of only some members.
// So until the cut-over every lifetime of a collection or field is put off by some centuries, into a range by which it is known again.
// So is that of a long string, which may be edited too. A short string needs none of that, since each of its changes replaces it.

// Dates before putOffBelow are put off by putOffBy. Redis takes a field's expiry up to twice that.
const putOffBy, putOffBelow cluster.Millis = 1 << 45, 1 << 44

// putOff spells a date other than zero. One that is in the range already, a thousand years from now, moves to its end.
func putOff(at cluster.Millis) []byte {
	switch {
	case at < putOffBelow:
		at += putOffBy
	case isPutOff(at):
		at = putOffBy + putOffBelow
	}
	return keyspace.Number(at)
}

func isPutOff(at cluster.Millis) bool { return at >= putOffBy && at < putOffBy+putOffBelow }

// putsOff reports whether the lifetime of an entry's key is put off.
func putsOff(e *command.Entry) bool {
	return e.Kind != command.StringEntry || (len(e.Values) > 0 && len(e.Values[0]) >= command.LeastPatchedBytes)
}

// bringBackEntry ends putOff in a key that has been read from the server.
func bringBackEntry(e *command.Entry) {
	if putsOff(e) && isPutOff(e.Expiry) {
		e.Expiry -= putOffBy
	}
	for i := 2; i < len(e.Values) && e.Kind == command.TimedHashEntry; i += 3 {
		if at := command.ValueTime(e.Values[i]); isPutOff(at) {
			e.Values[i] = command.TimeValue(at - putOffBy)
		}
	}
}

// tryBringBack is a script that runs each command of bringBack, and changes nothing. It takes the position's key, and 1 if fields may have lifetimes.
const tryBringBack = `
local absent = KEYS[1] .. ':absent'
redis.call('scan', 0, 'count', 1)
redis.call('pexpiretime', absent)
redis.call('type', absent)
redis.call('strlen', absent)
redis.call('pexpireat', absent, 1)
redis.call('del', absent)
if ARGV[1] == '1' then
	redis.call('hkeys', absent)
	redis.call('hpexpiretime', absent, 'fields', 1, 'field')
	redis.call('hpexpireat', absent, 1, 'fields', 1, 'field')
end`

func flagOf(on bool) string { return strconv.FormatUint(codec.Flag(on), 10) }

// bringBack is a script that takes one step of a SCAN, and ends putOff for its keys. It is safe to repeat.
// Its arguments are the cursor, and 1 if fields may have lifetimes. It replies with the next cursor.
var bringBack = fmt.Sprintf(`
local function original(at)
	return at >= %[1]d and at < %[1]d + %[2]d and string.format('%%.0f', at - %[1]d)
end
local page = redis.call('scan', ARGV[1], 'count', 2000)
for _, key in ipairs(page[2]) do
	local at = original(redis.call('pexpiretime', key))
	local kind = (at or ARGV[2] == '1') and redis.call('type', key).ok
	if kind == 'hash' and ARGV[2] == '1' then
		for _, field in ipairs(redis.call('hkeys', key)) do
			local fieldAt = original(redis.call('hpexpiretime', key, 'fields', 1, field)[1])
			if fieldAt then redis.call('hpexpireat', key, fieldAt, 'fields', 1, field) end
		end
	end
	if at and (kind ~= 'string' or redis.call('strlen', key) >= %[3]d) then redis.call('pexpireat', key, at) end
end
return page[1]`, putOffBy, putOffBelow, command.LeastPatchedBytes)

// outBatch gathers commands. It begins and ends in database 0.
type outBatch struct {
	out      []byte
	commands int
	db       command.DB
	// timedFields means that some field has been given a lifetime, in this batch or an earlier one.
	timedFields bool
	// stream gathers the members of one that has several entries.
	stream streamPayload
}

type streamPayload struct {
	writer  rdb.StreamWriter
	members []byte
}

func (b *outBatch) add(db command.DB, args ...[]byte) {
	if db != b.db {
		b.out, b.db = resp.AppendCommand(b.out, "select", strconv.Itoa(int(db))), db
		b.commands++
	}
	b.out = resp.AppendCommand(b.out, args...)
	b.commands++
}

func (b *outBatch) run(db command.DB, name string, args ...[]byte) {
	b.add(db, append(command.Words(name), args...)...)
}

var addsMembers = map[command.EntryKind]string{
	command.HashEntry: "hset", command.TimedHashEntry: "hset", command.SetEntry: "sadd", command.SortedSetEntry: "zadd", command.ListEntry: "rpush",
}

// addEntry replaces a key. Its entries must come in order. To Redis, loaded scripts are a cache, and it has no tokens.
func (b *outBatch) addEntry(e *command.Entry) error {
	switch {
	case !e.IsKey():
		return nil
	case e.Kind == command.StringEntry && e.Expiry == 0:
		b.run(e.DB, "set", e.Name, e.Values[0])
		return nil
	case e.Kind == command.StringEntry && putsOff(e):
		b.run(e.DB, "set", e.Name, e.Values[0], []byte("pxat"), putOff(e.Expiry))
		return nil
	case e.Kind == command.StringEntry:
		b.run(e.DB, "set", e.Name, e.Values[0], []byte("pxat"), keyspace.Number(e.Expiry))
		return nil
	case e.Offset == 0:
		b.run(e.DB, "unlink", e.Name)
	}
	if e.Kind != command.StreamEntry {
		b.addMembers(e)
	} else if err := b.addStream(e); err != nil {
		return err
	}
	if !e.More && e.Expiry != 0 {
		b.run(e.DB, "pexpireat", e.Name, putOff(e.Expiry))
	}
	return nil
}

func (b *outBatch) addMembers(e *command.Entry) {
	args := command.Args{[]byte(addsMembers[e.Kind]), e.Name}
	for m := range slices.Chunk(e.Values, e.Kind.Stride()) {
		if e.Kind == command.SortedSetEntry {
			args = append(args, strconv.AppendFloat(nil, command.ValueScore(m[1]), 'g', -1, 64), m[0])
		} else {
			args = append(args, m[:min(len(m), 2)]...)
		}
	}
	b.add(e.DB, args...)
	for i := 0; i < len(e.Values) && e.Kind == command.TimedHashEntry; i += 3 {
		if at := command.ValueTime(e.Values[i+2]); at != 0 {
			b.run(e.DB, "hpexpireat", e.Name, putOff(at), []byte("fields"), []byte("1"), e.Values[i])
			b.timedFields = true
		}
	}
}

// addStream writes one by RESTORE, since no other command sets all that its groups know.
func (b *outBatch) addStream(e *command.Entry) error {
	if e.Offset == 0 {
		b.stream = streamPayload{members: rdb.StartPayload(rdb.Stream, 0)}
	}
	b.stream.members = e.AppendMembers(b.stream.members, rdb.Valkey, &b.stream.writer)
	if b.stream.writer.Age == rdb.TightAge {
		return fmt.Errorf("the stream %.128q has a word of 16,378 or 2,097,146 bytes, which some servers would misread: delete that entry", e.Name)
	}
	if !e.More {
		b.run(e.DB, "restore", e.Name, []byte("0"), rdb.FinishPayload(b.stream.members))
		b.stream = streamPayload{}
	}
	return nil
}

func (b *outBatch) addRecord(r *change.Record) error {
	db := command.DB(r.DB)
	switch named := (command.Entry{Kind: command.EntryKind(r.Type)}); {
	case !named.IsKey():
	case r.Kind == change.Entire:
		e, err := command.DecodeEntry(r.Body)
		if err != nil {
			return err
		}
		return b.addEntry(&e)
	case r.Kind == change.Edited:
		return b.addEdits(r)
	case r.Kind == change.Deleted || r.Kind == change.Expired:
		b.run(db, "unlink", r.Key)
	case r.Kind != change.Renamed || len(r.Body) == 0:
		return errors.New("the feed has a record that cannot be applied")
	case r.Body[0] == r.DB:
		b.run(db, "rename", r.Body[1:], r.Key)
	default:
		b.run(command.DB(r.Body[0]), "copy", r.Body[1:], r.Key, []byte("db"), keyspace.Number(int(db)), []byte("replace"))
		b.run(command.DB(r.Body[0]), "unlink", r.Body[1:])
	}
	return nil
}

func (b *outBatch) addEdits(r *change.Record) error {
	b.run(command.DB(r.DB), "rename", r.Key, r.Key) // which changes nothing, and fails if the key is missing
	commands, err := command.CommandsAfter(r)
	for _, args := range commands {
		ofField := command.Is(args[0], "hpexpireat")
		if ofField || command.Is(args[0], "pexpireat") {
			args[2] = putOff(cluster.Millis(number(string(args[2]))))
		}
		b.timedFields = b.timedFields || ofField
		b.add(command.DB(r.DB), args...)
	}
	return err
}
