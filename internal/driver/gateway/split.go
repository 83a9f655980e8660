package gateway

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file serves a cluster that is below cluster.Format3, and so cannot run a command on several tags as one.

const (
	errOneTag    resp.Error = "CROSSSLOT Keys in request don't share a hash tag, as they must until every node of the cluster is upgraded"
	errSplitMSET resp.Error = "CROSSSLOT MSET across hash tags is not atomic until every node of the cluster is upgraded: give the keys one {tag}, send a SET for each, or start the gateway with --split-mset"
	errPartial   resp.Error = unknown + "the command may have changed some of its keys"
)

// split queues a command key by key, if it is of a kind that may be.
func (c *session) split(spec *command.Spec, args command.Args) error {
	if !spec.Has(command.Spans) {
		return errOneTag
	}
	keys, step := spec.KeysIn(args)
	if len(keys)%step != 0 {
		return command.ArityError(spec.Name)
	}
	kind := summed
	switch spec.Name {
	case "mget":
		kind = listed
	case "mset":
		if !c.server.SplitMSET {
			return errSplitMSET
		}
		kind = agreed
	}
	one := append(make(command.Args, 0, 1+step), args[0])
	for i := 0; i < len(keys); i += step {
		c.submit(op{hash: cluster.Hash(keys[i]), write: spec.Has(command.Write), part: part{kind, i+step == len(keys)}}, append(one, keys[i:i+step]...))
	}
	return nil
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
