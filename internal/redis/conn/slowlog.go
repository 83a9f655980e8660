package conn

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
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
	lastID  int64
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
	call := slowCall{ended: p.shared.Now(), took: took, name: p.labels.Load().name}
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
	// Ids follow the time in microseconds, so that those of all gateways rise together.
	call.id = max(l.lastID+1, int64(call.ended.Wall)*1000)
	l.lastID = call.id
	if l.entries.PushFront(call); l.entries.Len() > slowlogEntries {
		l.entries.PopBack()
	}
}

// parseSlowlog returns the subcommand, and how many entries a GET wants.
func parseSlowlog(args command.Args) (sub string, count int, err error) {
	sub, err = command.Subcommand(args, map[string]int{"get": -2, "len": 2, "reset": 2})
	switch {
	case err != nil || len(args) == 2:
		return sub, 10, err
	case len(args) > 3:
		return sub, 0, command.ArityError("slowlog|get")
	}
	wanted, ok := resp.ParseInt(args[2])
	switch {
	case !ok || wanted < -1:
		return sub, 0, command.Errorf("count should be greater than or equal to -1")
	case wanted == -1:
		wanted = slowlogEntries
	}
	return sub, int(min(wanted, slowlogEntries)), nil
}

// slowlog merges the gateways' logs. As a job, it covers this connection's earlier commands.
func (c *session) slowlog(args command.Args) ([]byte, error) {
	sub, count, err := parseSlowlog(args)
	if err != nil {
		return nil, err
	}
	c.everywhere(args, func(replies []resp.Value) ([]byte, error) {
		switch sub {
		case "reset":
			return okReply, nil
		case "len":
			return resp.AppendInt(nil, min(sum(replies), slowlogEntries)), nil
		}
		return newestEntries(replies, count), nil
	}, func() {})
	return nil, nil
}

// newestEntries takes lists in which each entry's id is followed by its encoding.
func newestEntries(lists []resp.Value, count int) []byte {
	var entries [][]resp.Value
	for _, list := range lists {
		entries = slices.AppendSeq(entries, slices.Chunk(list.Items[:len(list.Items)/2*2], 2))
	}
	slices.SortStableFunc(entries, func(a, b []resp.Value) int { return cmp.Compare(b[0].Int, a[0].Int) })
	entries = entries[:min(count, len(entries))]
	out := resp.AppendArray(nil, len(entries))
	for _, entry := range entries {
		out = append(out, entry[1].Text...)
	}
	return out
}

// run is one gateway's share of SLOWLOG.
func (l *slowlog) run(args command.Args) ([]byte, error) {
	sub, count, err := parseSlowlog(args)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch sub {
	case "reset":
		l.entries.Clear()
		return okReply, nil
	case "len":
		return resp.AppendInt(nil, int64(l.entries.Len())), nil
	}
	count = min(count, l.entries.Len())
	out := resp.AppendArray(nil, 2*count)
	for i := range count {
		call := l.entries.At(i)
		out = resp.AppendBulk(resp.AppendInt(out, call.id), call.encode())
	}
	return out, nil
}

func (call *slowCall) encode() []byte {
	out := resp.AppendArray(nil, 6)
	for _, n := range []int64{call.id, int64(call.ended.Wall) / 1000, call.took.Microseconds()} {
		out = resp.AppendInt(out, n)
	}
	return appendBulks(resp.AppendCommand(out, call.words...), call.client, call.name)
}
