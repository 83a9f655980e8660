package command

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// onHash adapts a command whose first argument is a hash's key.
func onHash(run func(*request, fields, Args) error) func(*request, Args) error {
	return func(x *request, args Args) error {
		f, err := x.loadFields(args[1])
		if err != nil {
			return err
		}
		return run(x, f, args)
	}
}

func (x *request) setFields(name string, args Args) (added int64, err error) {
	if len(args)%2 != 0 {
		return 0, ArityError(name)
	}
	f, err := x.loadFields(args[1])
	if err != nil {
		return 0, err
	}
	for i := 2; i < len(args); i += 2 {
		if isNew, err := f.set(args[i], args[i+1]); err != nil {
			return 0, err
		} else if isNew {
			added++
		}
	}
	f.commit()
	return added, nil
}

func hset(x *request, args Args) error {
	added, err := x.setFields("hset", args)
	if err != nil {
		return err
	}
	return x.integer(added)
}

func hmset(x *request, args Args) error {
	if _, err := x.setFields("hmset", args); err != nil {
		return err
	}
	return x.ok()
}

// setOne sets one field and commits.
func (f *fields) setOne(field, value []byte) error {
	_, err := f.set(field, value)
	if err == nil {
		f.commit()
	}
	return err
}

func hsetnx(x *request, f fields, args Args) error {
	if _, exists := f.get(args[2]); exists {
		return x.integer(0)
	}
	if err := f.setOne(args[2], args[3]); err != nil {
		return err
	}
	return x.integer(1)
}

func hget(x *request, f fields, args Args) error { return x.bulkOrNull(f.get(args[2])) }

func hlen(x *request, f fields, _ Args) error { return x.integer(int64(f.len())) }

func hexists(x *request, f fields, args Args) error {
	_, exists := f.get(args[2])
	return x.boolean(exists)
}

func hstrlen(x *request, f fields, args Args) error {
	value, _ := f.get(args[2])
	return x.integer(int64(len(value)))
}

func hmget(x *request, f fields, args Args) error {
	x.out = resp.AppendArray(x.out, len(args)-2)
	for _, field := range args[2:] {
		if err := x.exceeded(); err != nil {
			return err
		}
		_ = x.bulkOrNull(f.get(field))
	}
	return nil
}

func hdel(x *request, f fields, args Args) error {
	var removed int64
	for _, field := range args[2:] {
		if f.unset(field) {
			removed++
		}
	}
	if removed > 0 {
		f.commit()
	}
	return x.integer(removed)
}

// hlist returns HKEYS, HVALS or HGETALL.
func hlist(names, values bool) func(*request, Args) error {
	return onHash(func(x *request, f fields, _ Args) error {
		if names && values {
			x.out = x.proto.AppendMap(x.out, f.len())
		} else {
			x.out = resp.AppendArray(x.out, f.len())
		}
		f.scan(0, func(_ uint32, field, value []byte) bool {
			if names {
				x.out = resp.AppendBulk(x.out, field)
			}
			if values {
				x.out = resp.AppendBulk(x.out, value)
			}
			return true
		})
		return nil
	})
}

func hincrby(x *request, args Args) error {
	by, err := parseInt(args[3])
	if err != nil {
		return err
	}
	f, err := x.loadFields(args[1])
	if err != nil {
		return err
	}
	old, exists := f.get(args[2])
	sum, err := addInt(old, exists, by, resp.Error("ERR hash value is not an integer"))
	if err != nil {
		return err
	}
	if err := f.setOne(args[2], strconv.AppendInt(nil, sum, 10)); err != nil {
		return err
	}
	return x.integer(sum)
}

func hincrbyfloat(x *request, args Args) error {
	by, ok := parseFloat(args[3])
	if !ok {
		return errNotFloat
	}
	if by.IsInf() {
		return Errorf("value is NaN or Infinity")
	}
	f, err := x.loadFields(args[1])
	if err != nil {
		return err
	}
	old, exists := f.get(args[2])
	sum, err := x.addFloat(old, exists, by, resp.Error("ERR hash value is not a float"))
	if err != nil {
		return err
	}
	if err := f.setOne(args[2], sum); err != nil {
		return err
	}
	return x.bulk(sum)
}

func hscan(x *request, args Args) error {
	cursor, err := parseCursor(args[2])
	if err != nil {
		return err
	}
	f, err := x.loadFields(args[1])
	if err != nil {
		return err
	}
	o, err := parseScanOptions(args[3:], true)
	if err != nil && f.exists() {
		return err
	}
	var (
		found       []byte
		items, seen int
		last, next  uint32
	)
	f.scan(uint32(min(cursor, math.MaxUint32)), func(position uint32, field, value []byte) bool {
		if position != last && seen > 0 && (seen >= o.count || len(found) > scanBytes || x.exceeded() != nil) {
			next = position
			return false
		}
		if seen, last = seen+1, position; x.match(o.pattern, field) {
			found, items = resp.AppendBulk(found, field), items+1
			if !o.noValues {
				found, items = resp.AppendBulk(found, value), items+1
			}
		}
		return true
	})
	x.out = append(appendPage(x.out, uint64(next), items), found...)
	return nil
}

func hrandfield(x *request, args Args) (err error) {
	count, withValues := int64(1), len(args) == 4 && Is(args[3], "withvalues")
	if len(args) > 2 {
		if count, err = parseInt(args[2]); err != nil {
			return err
		}
		if len(args) > 3 && !withValues {
			return ErrSyntax
		}
		if count < -MaxHashFields {
			return Errorf("value is out of range")
		}
	}
	f, err := x.loadFields(args[1])
	if err != nil {
		return err
	}
	picks := x.pick(f.len(), count)
	switch {
	case len(args) == 2 && len(picks) == 0:
		return x.null()
	case len(args) == 2:
	case withValues && x.proto == resp.RESP2:
		x.out = resp.AppendArray(x.out, 2*len(picks))
	default:
		x.out = resp.AppendArray(x.out, len(picks))
	}
	at := 0
	f.scan(0, func(_ uint32, field, value []byte) bool {
		for ; len(picks) > 0 && picks[0] == at && len(x.out) <= MaxReplyBytes; picks = picks[1:] {
			if withValues && x.proto == resp.RESP3 {
				x.out = resp.AppendArray(x.out, 2)
			}
			if x.out = resp.AppendBulk(x.out, field); withValues {
				x.out = resp.AppendBulk(x.out, value)
			}
		}
		at++
		return len(picks) > 0
	})
	return x.exceeded()
}

// pick draws numbers below n, in order: count distinct ones, or -count with repeats.
func (x *request) pick(n int, count int64) (picks []int) {
	random := x.random()
	if count >= 0 {
		picks = random.Perm(n)[:min(int64(n), count)]
	}
	for ; count < 0 && n > 0; count++ {
		picks = append(picks, random.IntN(n))
	}
	x.work += len(picks) + n/16
	slices.Sort(picks)
	return picks
}

// random returns a source that differs from call to call, yet replays from a seed.
func (x *request) random() *rand.Rand {
	x.draws++
	return rand.New(rand.NewPCG(uint64(x.Now), x.draws))
}
