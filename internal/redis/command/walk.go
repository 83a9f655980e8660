package command

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// flushStep is "_flush from [all]", for this database, or for all and the tokens too. It replies with
// where to go on, or an empty string.
func flushStep(x *Request, args Args) error {
	if err := endRestores(x); err != nil {
		return err
	}
	if len(args) == 2 && x.StoredKeys()[x.DB].Keys == 0 {
		return x.Bulk(nil)
	}
	var traces flushTraces
	next, err := x.RemoveSome(args[1], func(h *keyspace.Head) bool {
		all := len(args) > 2
		chosen := (h.Class == keyspace.KeyRows && h.DB == x.DB) || (all && h.Lockable() && !h.InExchange())
		if chosen {
			traces.note(x, h)
		}
		return chosen
	})
	if err != nil {
		return err
	}
	for _, trace := range traces {
		leaveTrace(x, trace, 0)
	}
	if next == nil {
		x.TidyCounts()
	}
	return x.Bulk(next)
}

// endRestores deletes the rows by which a restore notices a flush: the shard's seal, and the note if this is its shard.
func endRestores(x *Request) error {
	if x.Span.Contains(cluster.AppendRowPrefix(nil, cluster.Hash([]byte(keyspace.NoteName)))) {
		if note, err := x.LoadRow(keyspace.ScriptRows, []byte(keyspace.NoteName)); err == nil {
			x.SaveUntil(&note, x.Now)
		}
	}
	seal, err := x.ShardRow(keyspace.SealName)
	if err == nil {
		x.SaveUntil(&seal, x.Now)
	}
	return err
}

// scanStep is "_scan from options...". It replies with where to go on, or an empty
// string at the shard's end, how many keys it looked at, and those that matched.
// From within a slot, it goes no further than that slot's end.
func scanStep(x *Request, args Args) error {
	o, err := parseScanOptions(args[2:], keyspace.Absent)
	if err != nil {
		return err
	}
	var (
		found       []byte
		items, seen int
		last        uint64
	)
	from, to := args[1], x.Span.Hi
	if len(from) >= cluster.RowPrefixLen && !startsSlot(from) {
		o.count = keyspace.StepKeys
		if end := slotStart(slotOf(from) + 1); bytes.Compare(from, end) < 0 && x.Span.Contains(end) {
			to = end
		}
	}
	if x.StoredKeys()[x.DB].Keys == 0 {
		from = to // or it would page through the other databases
	}
	next := x.Walk(from, to, o.count, func(h *keyspace.Head) {
		seen, last = seen+1, h.Hash
		if h.Class == keyspace.KeyRows && h.DB == x.DB && h.Exists() && (o.kind == nil || Is(o.kind, h.Kind.String())) && x.Match(o.pattern, h.Name) {
			found, items = resp.AppendBulk(found, h.Name), items+1
		}
	})
	if next == nil && x.Span.Contains(to) {
		next = to
	} else if next != nil && seen > 0 && slotOf(next) != last>>slotBits {
		next = slotStart(slotOf(next))
	}
	x.Out = resp.AppendInt(resp.AppendBulk(resp.AppendArray(x.Out, 3), next), int64(seen))
	x.Out = append(resp.AppendArray(x.Out, items), found...)
	return nil
}

// countStored is "_count". It includes expired keys that are not yet swept.
func countStored(x *Request, _ Args) error { return x.Integer(x.Keys + x.AddedKeys) }
