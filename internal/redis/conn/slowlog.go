package conn

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// These are Redis's limits.
	slowlogEntries, slowlogWords, slowlogWordBytes = 128, 32, 128
	// slowlogLife is how long an entry stays at least, so that a gateway whose every command is slow does not copy them all.
	slowlogLife = slowlogEntries * time.Millisecond
)

// slowlog has this gateway's latest slow commands, the newest first.
type slowlog struct {
	mu      sync.Mutex
	entries deque.Deque[slowCall]
	nextID  int64
}

type slowCall struct {
	id           int64
	ended        cluster.Now
	took         time.Duration
	words        []string
	client, name string
}

// isKey reports whether a word of a command is one of its first keys.
func isKey(args command.Args, word []byte) bool {
	spec, err := command.Find(args)
	if err != nil {
		return false
	}
	keys, step := spec.KeysIn(args)
	for i := 0; i < min(len(keys), slowlogWords); i += step {
		if bytes.Equal(keys[i], word) {
			return true
		}
	}
	return false
}

// note records the command in a body. It keeps no values, which would outlive their keys and reach whatever collects the log.
func (l *slowlog) note(p *pipeline, body []byte, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.entries.Len() == slowlogEntries && p.now-l.entries.Back().ended.Mono < slowlogLife {
		return
	}
	call := slowCall{id: l.nextID, ended: p.shared.Now(), took: took, name: p.labels.Load().name}
	call.client, _ = p.host.Addresses()
	_, args := command.First(body)
	args, _ = command.CutTurn(args)
	for i, arg := range args {
		if i == slowlogWords-1 && len(args) > slowlogWords {
			call.words = append(call.words, fmt.Sprintf("... (%d more arguments)", len(args)-i))
			break
		} else if i > 0 && !isKey(args, arg) {
			arg = fmt.Appendf(nil, "(%d bytes)", len(arg))
		} else if over := len(arg) - slowlogWordBytes; over > 0 {
			arg = fmt.Appendf(nil, "%s... (%d more bytes)", arg[:slowlogWordBytes], over)
		}
		call.words = append(call.words, string(arg))
	}
	l.nextID++
	if l.entries.PushFront(call); l.entries.Len() > slowlogEntries {
		l.entries.PopBack()
	}
}

func (c *session) slowlog(args command.Args) ([]byte, error) {
	sub, err := command.Subcommand(args, map[string]int{"get": -2, "len": 2, "reset": 2})
	if err != nil {
		return nil, err
	}
	count, ok := int64(10), true
	if len(args) > 3 {
		return nil, command.ArityError("slowlog|get")
	} else if len(args) == 3 {
		count, ok = resp.ParseInt(args[2])
	}
	if !ok || count < -1 {
		return nil, command.Errorf("count should be greater than or equal to -1")
	}
	l := &c.shared.slow
	return c.aside(args, func() ([]byte, error) { return l.answer(sub, count), nil }) // so that it covers this connection's earlier commands
}

func (l *slowlog) answer(sub string, count int64) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch sub {
	case "reset":
		l.entries.Clear()
		return okReply
	case "len":
		return resp.AppendInt(nil, int64(l.entries.Len()))
	}
	if count < 0 || count > int64(l.entries.Len()) {
		count = int64(l.entries.Len())
	}
	out := resp.AppendArray(nil, int(count))
	for i := range int(count) {
		call := l.entries.At(i)
		out = resp.AppendArray(out, 6)
		for _, n := range []int64{call.id, int64(call.ended.Wall) / 1000, call.took.Microseconds()} {
			out = resp.AppendInt(out, n)
		}
		out = appendBulks(resp.AppendCommand(out, call.words...), call.client, call.name)
	}
	return out
}
