package gateway

import (
	"bytes"
	"errors"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The codes of the two replies that report trouble with the cluster. No client
// library acts on them; on TRYAGAIN, go-redis would repeat a whole pipeline.
const (
	notApplied = "NOTAPPLIED "
	unknown    = "UNKNOWN "
)

const (
	errOverloaded resp.Error = notApplied + "the gateway is short of memory"
	errBehind     resp.Error = notApplied + "an earlier command on this key could not be served"
	errLeft       resp.Error = notApplied + "the connection was closed first"
	errPartial    resp.Error = unknown + "the command may have changed some of its keys"
)

// failure returns the reply for an error. One that has no code yet is UNKNOWN,
// unless the command is known to have had no effect.
func (s *server) failure(err error) []byte {
	coded, ok := errors.AsType[resp.Error](err)
	switch {
	case ok:
	case errors.Is(err, router.ErrNotApplied):
		coded = resp.Error(notApplied + reason(err))
	default:
		coded = resp.Error(unknown + reason(err))
	}
	reply := resp.AppendError(nil, coded)
	for i, code := range [...]string{notApplied, unknown} {
		if hasCode(reply, code) {
			s.failures[i].Add(1)
		}
	}
	return reply
}

func reason(err error) string {
	if routed, ok := errors.AsType[*router.Error](err); ok {
		return routed.Reason
	}
	return err.Error()
}

func hasCode(reply []byte, code string) bool { return bytes.HasPrefix(reply[1:], []byte(code)) }

// readFailure is the error for a command that changes nothing in any case.
func readFailure(err error) error {
	if _, ok := errors.AsType[resp.Error](err); ok {
		return err
	}
	return resp.Error(notApplied + reason(err))
}

// part marks an op as one key's share of a command.
type part struct {
	kind partKind
	last bool
}

// partKind says how the parts' replies make up the command's.
type partKind uint8

const (
	whole  partKind = iota
	listed          // MGET
	summed          // DEL, EXISTS
	agreed          // MSET
)

// merge builds the reply to a command that was split by key. A key that fails
// fails the command: a nil in its place would read as an empty cart.
type merge struct {
	items   []byte
	count   int64
	failure []byte
	changed bool // some key may have
}

// add takes in a part's reply, and after the last appends the command's to out.
func (m *merge) add(out []byte, o *op) []byte {
	failed := resp.Kind(o.reply[0]) == resp.Failure
	m.changed = m.changed || (o.write && (!failed || hasCode(o.reply, unknown)))
	switch {
	case m.failure != nil:
	case failed:
		m.failure = o.reply
	case o.part.kind == summed:
		n, _ := resp.ParseInt(bytes.TrimSpace(o.reply[1:]))
		m.count += n
	case len(m.items)+len(o.reply) > command.MaxReplyBytes:
		m.failure = resp.AppendError(nil, command.ErrReplySize)
	case o.part.kind == listed:
		m.items, m.count = append(m.items, bytes.TrimPrefix(o.reply, []byte("*1\r\n"))...), m.count+1
	}
	switch {
	case !o.part.last:
		return out
	case m.failure != nil && m.changed:
		out = resp.AppendError(out, errPartial)
	case m.failure != nil:
		out = append(out, m.failure...)
	case o.part.kind == listed:
		out = append(resp.AppendArray(out, int(m.count)), m.items...)
	case o.part.kind == summed:
		out = resp.AppendInt(out, m.count)
	default:
		out = append(out, resp.OK...)
	}
	*m = merge{}
	return out
}
