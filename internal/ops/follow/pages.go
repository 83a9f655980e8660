package follow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// pageMembers is how many are asked for at once, unless a shard refuses so many.
const pageMembers = 8192

var pagedTypes = map[string]rdb.Type{"list": rdb.List, "set": rdb.Set, "zset": rdb.SortedSet, "hash": rdb.Hash}

// pager reads a collection that is too large for DUMP from the cluster. Nobody may write it meanwhile, but to delete a hash's fields.
type pager struct {
	to     *Target
	key    key
	kind   rdb.Type
	cursor string
	found  []rdb.Member
}

func (p *pager) ask(ctx context.Context, name string, rest ...string) (resp.Value, error) {
	return p.to.ask(ctx, cluster.Point(p.key.hash()), false, p.key.read(name, rest...))
}

// fetchInPages returns a key that DUMP has refused, or that refusal if its type has no pages.
func (t *Target) fetchInPages(ctx context.Context, k key, refusal error) (e command.Entry, err error) {
	p := &pager{to: t, key: k, cursor: "0"}
	name, err := p.ask(ctx, "type")
	if p.kind = pagedTypes[string(name.Text)]; p.kind == 0 {
		return e, cmp.Or(err, refusal)
	}
	for count, more := pageMembers, true; more; {
		more, err = p.next(ctx, count)
		if _, refused := errors.AsType[resp.Error](err); refused && count > 1 {
			count, more = count/2, true
		} else if err != nil {
			return e, err
		}
	}
	expiry, err := p.ask(ctx, "pexpiretime")
	if slices.ContainsFunc(p.found, func(m rdb.Member) bool { return m.Expiry != 0 }) {
		p.kind = rdb.TimedHash
	}
	e = command.Entry{Kind: command.EntryKindOf(p.kind), DB: k.db, Name: []byte(k.name), Expiry: cluster.Millis(max(expiry.Int, 0))}
	for _, m := range p.found {
		e.AddMember(m)
	}
	return e, err
}

// next reads one page, or changes nothing.
func (p *pager) next(ctx context.Context, count int) (more bool, err error) {
	var page, expiries resp.Value
	cursor, from, to := "", strconv.Itoa(len(p.found)), strconv.Itoa(len(p.found)+count-1)
	switch p.kind {
	case rdb.List:
		page, err = p.ask(ctx, "lrange", from, to)
	case rdb.SortedSet:
		page, err = p.ask(ctx, "zrange", from, to, "withscores")
	default:
		if page, err = p.ask(ctx, map[rdb.Type]string{rdb.Set: "sscan", rdb.Hash: "hscan"}[p.kind], p.cursor, "count", strconv.Itoa(count)); len(page.Items) != 2 {
			return false, cmp.Or(err, resp.ErrMalformed)
		}
		cursor, page = string(page.Items[0].Text), page.Items[1]
	}
	var members []rdb.Member
	var fields []string
	for words := range slices.Chunk(page.Items, command.EntryKindOf(p.kind).Stride()) {
		m, last := rdb.Member{Name: words[0].Text}, words[len(words)-1].Text
		if p.kind == rdb.Hash {
			m.Value, fields = last, append(fields, string(m.Name))
		} else if p.kind == rdb.SortedSet && err == nil {
			m.Score, err = strconv.ParseFloat(string(last), 64)
		}
		members = append(members, m)
	}
	if len(fields) > 0 {
		expiries, err = p.ask(ctx, "hpexpiretime", append([]string{"fields", strconv.Itoa(len(fields))}, fields...)...)
	}
	if err != nil {
		return false, err
	}
	for i := range min(len(members), len(expiries.Items)) {
		if at := expiries.Items[i].Int; at != -1 {
			members[i].Expiry = at
		}
	}
	members = slices.DeleteFunc(members, func(m rdb.Member) bool { return m.Expiry < 0 }) // deleted since the scan
	p.cursor, p.found = cursor, append(p.found, members...)
	return cursor != "0" && (cursor != "" || len(members) > 0), nil
}
