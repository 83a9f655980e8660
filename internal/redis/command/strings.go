package command

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func (x *Request) loadString(key []byte) (keyspace.Head, error) {
	h, err := x.Load(key)
	if err == nil && h.Exists() && h.Kind != keyspace.StringKind {
		err = keyspace.ErrWrongType
	}
	return h, err
}

// replace makes a key a string that never expires.
func (x *Request) replace(h *keyspace.Head, value []byte) {
	h.Record = keyspace.Record{Kind: keyspace.StringKind, Payload: value}
	x.Save(h)
}

// update makes a key a string, and keeps its expiry if it exists.
func (x *Request) update(h *keyspace.Head, value []byte) {
	if !h.Exists() {
		h.Expiry = 0
	}
	h.Kind, h.Payload = keyspace.StringKind, value
	x.Save(h)
}

// onString adapts a command whose first argument is a string's key.
func onString(run func(*Request, keyspace.Head, Args) error) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		h, err := x.loadString(args[1])
		if err != nil {
			return err
		}
		return run(x, h, args)
	}
}

func get(x *Request, h keyspace.Head, _ Args) error { return x.bulkOrNull(h.Payload, h.Exists()) }

func strlen(x *Request, h keyspace.Head, _ Args) error { return x.Integer(int64(len(h.Payload))) }

func getdel(x *Request, h keyspace.Head, _ Args) error {
	if !h.Exists() {
		return x.null()
	}
	value := h.Payload
	x.Remove(&h)
	return x.Bulk(value)
}

func getset(x *Request, h keyspace.Head, args Args) error {
	old := h
	x.replace(&h, args[2])
	return get(x, old, nil)
}

func delifeq(x *Request, h keyspace.Head, args Args) error {
	equal := h.Exists() && bytes.Equal(h.Payload, args[2])
	if equal {
		x.Remove(&h)
	}
	return x.Boolean(equal)
}

func appendTo(x *Request, h keyspace.Head, args Args) error {
	if len(h.Payload)+len(args[2]) > MaxValueBytes {
		return errValueSize
	}
	x.patch(&h, slices.Concat(h.Payload, args[2]))
	return strlen(x, h, nil)
}

// setOptions are the words that may follow SET, MSETEX, GETEX, HSETEX and HGETEX. Each
// group takes one choice, which may be repeated.
type setOptions struct {
	condition, fieldCondition, lifetime string
	expected, time                      []byte
	get                                 bool
}

var (
	setWords   = []string{"nx", "xx", "ifeq", "get", "keepttl", "ex", "px", "exat", "pxat"}
	getexWords = []string{"persist", "ex", "px", "exat", "pxat"}
	timeUnits  = map[string]timeUnit{"ex": seconds, "px": millis, "exat": unixSeconds, "pxat": unixMillis}
)

func parseSetOptions(args Args, allowed []string) (o setOptions, err error) {
	for i := 0; i < len(args); i++ {
		at := slices.IndexFunc(allowed, func(word string) bool { return Is(args[i], word) })
		if at < 0 {
			return o, ErrSyntax
		}
		word, group, value := allowed[at], &o.lifetime, &o.time
		switch word {
		case "get":
			o.get = true
			continue
		case "nx", "xx":
			group, value = &o.condition, nil
		case "fnx", "fxx":
			group, value = &o.fieldCondition, nil
		case "ifeq":
			group, value = &o.condition, &o.expected
		case "keepttl", "persist":
			value = nil
		}
		if (*group != "" && (*group != word || word == "ifeq")) || (value != nil && i+1 == len(args)) {
			return o, ErrSyntax
		}
		if *group = word; value != nil {
			i++
			*value = args[i]
		}
	}
	return o, nil
}

// expiry returns the time that the options name, or zero.
func (o *setOptions) expiry(x *Request, name string) (cluster.Millis, error) {
	if o.time == nil {
		return 0, nil
	}
	n, err := parseInt(o.time)
	if err != nil {
		return 0, err
	}
	at, ok := x.expiryOf(n, timeUnits[o.lifetime])
	if !ok || n <= 0 {
		return 0, expireTimeError(name)
	}
	return at, nil
}

func set(x *Request, args Args) error {
	o, err := parseSetOptions(args[3:], setWords)
	if err != nil {
		return err
	}
	return x.set("set", args[1], args[2], &o)
}

func setex(name, unit string) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		return x.set(name, args[1], args[3], &setOptions{lifetime: unit, time: args[2]})
	}
}

func (x *Request) set(name string, key, value []byte, o *setOptions) error {
	expiry, err := o.expiry(x, name)
	if err != nil {
		return err
	}
	load := x.Load
	if o.get || o.condition == "ifeq" {
		load = x.loadString
	}
	h, err := load(key)
	if err != nil {
		return err
	}
	old, met := h, true
	switch o.condition {
	case "nx":
		met = !h.Exists()
	case "xx":
		met = h.Exists()
	case "ifeq":
		met = h.Exists() && bytes.Equal(h.Payload, o.expected)
	}
	if met {
		x.saveString(&h, value, o, expiry)
	}
	switch {
	case o.get:
		return get(x, old, nil)
	case met:
		return x.OK()
	}
	return x.null()
}

// saveString makes a key a string with the lifetime that some options give it.
func (x *Request) saveString(h *keyspace.Head, value []byte, o *setOptions, expiry cluster.Millis) {
	switch {
	case o.lifetime == "keepttl":
		x.update(h, value)
	case expiry == 0:
		x.replace(h, value)
	default:
		h.Kind, h.Payload = keyspace.StringKind, value
		x.SaveUntil(h, expiry)
	}
}

func getex(x *Request, args Args) error {
	o, err := parseSetOptions(args[2:], getexWords)
	if err != nil {
		return err
	}
	expiry, err := o.expiry(x, "getex")
	if err != nil {
		return err
	}
	h, err := x.loadString(args[1])
	if err != nil {
		return err
	}
	if !h.Exists() {
		return x.null()
	}
	value := h.Payload
	if expiry != 0 {
		x.SaveUntil(&h, expiry)
		x.NotePartial(&h)
	} else if o.lifetime == "persist" && h.Expiry != 0 {
		x.replace(&h, value)
		x.NotePartial(&h)
	}
	return x.Bulk(value)
}

func mget(x *Request, args Args) error {
	x.Out = resp.AppendArray(x.Out, len(args)-1)
	for _, key := range args[1:] {
		h, err := x.Load(key)
		if err != nil {
			return err
		}
		_ = x.bulkOrNull(h.Payload, h.Kind == keyspace.StringKind)
	}
	return nil
}

func (x *Request) setPairs(pairs Args) error {
	for pair := range slices.Chunk(pairs, 2) {
		h, err := x.Load(pair[0])
		if err != nil {
			return err
		}
		x.replace(&h, pair[1])
	}
	return nil
}

func mset(x *Request, args Args) error {
	if len(args)%2 == 0 {
		return ArityError("mset")
	}
	if err := x.setPairs(args[1:]); err != nil {
		return err
	}
	return x.OK()
}

// msetnx is also SETNX.
func msetnx(x *Request, args Args) error {
	if len(args)%2 == 0 {
		return ArityError("msetnx")
	}
	for pair := range slices.Chunk(args[1:], 2) {
		if h, err := x.Load(pair[0]); err != nil {
			return err
		} else if h.Exists() {
			return x.Integer(0)
		}
	}
	if err := x.setPairs(args[1:]); err != nil {
		return err
	}
	return x.Integer(1)
}

// incr returns INCR or INCRBY, by the number of arguments, or with a sign of -1 their opposites.
func incr(sign int64) func(*Request, Args) error {
	return func(x *Request, args Args) (err error) {
		by := int64(1)
		if len(args) > 2 {
			if by, err = parseInt(args[2]); err != nil {
				return err
			}
			if sign < 0 && by < 0 && by == -by {
				return Errorf("decrement would overflow")
			}
		}
		h, err := x.loadString(args[1])
		if err != nil {
			return err
		}
		sum, err := addInt(h.Payload, h.Exists(), sign*by, ErrNotInt)
		if err != nil {
			return err
		}
		x.Scratch = strconv.AppendInt(x.Scratch[:0], sum, 10)
		x.update(&h, x.Scratch)
		return x.Integer(sum)
	}
}

func incrbyfloat(x *Request, h keyspace.Head, args Args) error {
	by, ok := parseFloat(args[2])
	if !ok {
		return errNotFloat
	}
	sum, err := x.addFloat(h.Payload, h.Exists(), by, errNotFloat)
	if err != nil {
		return err
	}
	x.update(&h, sum)
	return x.Bulk(sum)
}

func getrange(x *Request, args Args) error {
	start, ok := resp.ParseInt(args[2])
	end, ok2 := resp.ParseInt(args[3])
	if !ok || !ok2 {
		return ErrNotInt
	}
	h, err := x.loadString(args[1])
	if err != nil {
		return err
	}
	if start < 0 && end < 0 && start > end {
		return x.Bulk(nil)
	}
	size := int64(len(h.Payload))
	if start < 0 {
		start = max(size+start, 0)
	}
	if end < 0 {
		end = max(size+end, 0)
	}
	if end = min(end, size-1); start > end {
		return x.Bulk(nil)
	}
	return x.Bulk(h.Payload[start : end+1])
}

func setrange(x *Request, args Args) error {
	offset, err := parseInt(args[2])
	if err != nil {
		return err
	}
	if offset < 0 {
		return Errorf("offset is out of range")
	}
	h, err := x.loadString(args[1])
	if err != nil {
		return err
	}
	if patch := args[3]; len(patch) > 0 {
		if offset > int64(MaxValueBytes-len(patch)) {
			return errValueSize
		}
		value := make([]byte, max(len(h.Payload), int(offset)+len(patch)))
		copy(value, h.Payload)
		copy(value[offset:], patch)
		x.patch(&h, value)
	}
	return strlen(x, h, nil)
}

var msetexWords = []string{"nx", "xx", "keepttl", "ex", "px", "exat", "pxat"}

func msetex(x *Request, args Args) error {
	count, ok := resp.ParseInt(args[1])
	if !ok || count < 1 || count > math.MaxInt32 {
		return Errorf("invalid numkeys value or out of range")
	}
	if 2*count > int64(len(args)-2) {
		return ErrSyntax
	}
	pairs := args[2:][:2*count]
	o, err := parseSetOptions(args[2+len(pairs):], msetexWords)
	if err != nil {
		return err
	}
	expiry, err := o.expiry(x, "msetex")
	if err != nil {
		return err
	}
	for i := 0; i < len(pairs) && o.condition != ""; i += 2 {
		h, err := x.Load(pairs[i])
		if err != nil {
			return err
		}
		if h.Exists() != (o.condition == "xx") {
			return x.Integer(0)
		}
	}
	for pair := range slices.Chunk(pairs, 2) {
		h, err := x.Load(pair[0])
		if err != nil {
			return err
		}
		if x.Notify != 0 && expiry != 0 && expiry <= x.LapsedUntil() { // unlike SET, Valkey stores it first, which has events
			h.Kind, h.Payload, h.Expiry = keyspace.StringKind, pair[1], expiry
			x.Save(&h)
		}
		x.saveString(&h, pair[1], &o, expiry)
	}
	return x.Integer(1)
}
