package command

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A collection notes one edit for each member, without its key. This file joins those into few commands, each of which
// names the key once. So a record is about as large as its write, and a follower repeats a long push as one.

const (
	// A joined command takes no more members once it has mostJoinedWords or mostJoinedBytes.
	mostJoinedWords, mostJoinedBytes = 4096, 256 << 10
	// mostOpenCommands is how many of the latest commands an edit may join.
	mostOpenCommands = 8
)

// editLayout says which words of an edit are about its member. Edits that differ only in those can be joined.
type editLayout struct {
	// The member has some words, from the one at first. The word at name tells it from other members.
	first, words, name int
	// counted means that the word before the members is their number.
	counted bool
}

// editLayouts has the edits that touch only their own member, and so may pass edits of other members.
var editLayouts = map[string]editLayout{
	"lpush":      {first: 1, words: 1, name: 1},
	"rpush":      {first: 1, words: 1, name: 1},
	"sadd":       {first: 1, words: 1, name: 1},
	"srem":       {first: 1, words: 1, name: 1},
	"zadd":       {first: 1, words: 2, name: 2},
	"zrem":       {first: 1, words: 1, name: 1},
	"hset":       {first: 1, words: 2, name: 1},
	"hdel":       {first: 1, words: 1, name: 1},
	"hpexpireat": {first: 4, words: 1, name: 4, counted: true},
	"hpersist":   {first: 3, words: 1, name: 3, counted: true},
	"xdel":       {first: 1, words: 1, name: 1},
	"xack":       {first: 2, words: 1, name: 2},
	"xclaim":     {first: 4, words: 1, name: 4},
}

// joinedEdit is a command without its key.
type joinedEdit struct {
	editLayout
	before, members, after Args
	bytes                  int
}

// fits reports whether another edit is the same but for its member.
func (j *joinedEdit) fits(edit *joinedEdit) bool {
	return slices.EqualFunc(j.before, edit.before, bytes.Equal) && slices.EqualFunc(j.after, edit.after, bytes.Equal)
}

func (j *joinedEdit) isFull() bool {
	return len(j.members) >= mostJoinedWords || j.bytes >= mostJoinedBytes
}

func (j *joinedEdit) appendWithKey(dst, key []byte) []byte {
	args := slices.Concat(j.before, j.members, j.after)
	if j.counted {
		args[j.first-1] = keyspace.Number(len(j.members))
	}
	keyAt := 1
	if Is(args[0], "xgroup") {
		keyAt = 2
	}
	return Append(dst, slices.Insert(args, keyAt, key)...)
}

// editJoiner gathers the commands of one key.
type editJoiner struct {
	key, commands []byte
	// open are the latest commands, which later edits may join.
	open []joinedEdit
	// latest has, for each member that is in any but the first of those, the last that names it.
	latest map[string]int
}

// joinEdits returns the commands that repeat some edits of a key. It stops once they take more than some room.
func joinEdits(edits, key []byte, room int) []byte {
	j := editJoiner{key: key}
	for r := codec.NewReader(edits); r.More() && len(j.commands) <= room; {
		edit := make(Args, r.Count(1))
		for i := range edit {
			edit[i] = r.Bytes()
		}
		j.add(edit)
	}
	j.flush()
	return j.commands
}

func (j *editJoiner) add(words Args) {
	layout, joins := editLayouts[string(words[0])]
	if !joins {
		j.flush()
		j.commands = (&joinedEdit{before: words}).appendWithKey(j.commands, j.key)
		return
	}
	end := layout.first + layout.words
	edit := joinedEdit{editLayout: layout, before: words[:layout.first], members: words[layout.first:end:end], after: words[end:]}
	edit.bytes = EncodedLen(edit.members)
	name := words[layout.name]

	at := len(j.open) - 1
	for at >= 0 && !j.open[at].fits(&edit) {
		at--
	}
	if at >= 0 && at >= j.latest[string(name)] && !j.open[at].isFull() {
		j.open[at].members = append(j.open[at].members, edit.members...)
		j.open[at].bytes += edit.bytes
	} else {
		if len(j.open) == mostOpenCommands || (at >= 0 && j.open[at].isFull()) {
			j.flush()
		}
		at = len(j.open)
		j.open = append(j.open, edit)
	}
	if at == 0 {
		return
	}
	if j.latest == nil {
		j.latest = map[string]int{}
	}
	j.latest[string(name)] = at
}

// flush ends the open commands.
func (j *editJoiner) flush() {
	for i := range j.open {
		j.commands = j.open[i].appendWithKey(j.commands, j.key)
	}
	j.open, j.latest = j.open[:0], nil
}
