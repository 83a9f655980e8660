package check

import (
	"cmp"
	"slices"
	"strconv"
)

// Nil is the word for a null reply.
const Nil = "nil"

// item is a string's value, a hash's field, a member of a set or an element of a list.
type item struct {
	name  string
	value string // of a field
	score int64  // of a member of a sorted set
}

// content is what one key holds; with no items it does not exist. Lists are in
// their own order, and the rest in that of score and name. Items are never
// changed in place. A key keeps to one type, so no command checks it.
type content struct {
	items  []item
	expiry Expiry
}

// outcome is what a command leaves, and its reply with any arrays flattened.
type outcome struct {
	content
	reply []string
}

// do is the model: it returns everything that Redis may make of a command, given
// without its key. A command that sets a time to live gives the key expiry.
func (c content) do(command []string, expiry Expiry) []outcome {
	name, args := command[0], command[1:]
	if name == "SPOP" && len(c.items) > 0 {
		var outcomes []outcome
		for i, member := range c.items {
			outcomes = append(outcomes, c.replace(i, i+1).says(member.name))
		}
		return outcomes
	}
	for _, family := range []func(string, []string, Expiry) (outcome, bool){c.doString, c.doNamed, c.doOrdered} {
		if o, known := family(name, args, expiry); known {
			return []outcome{o}
		}
	}
	panic("the model has no command " + name)
}

func (c content) doString(name string, args []string, expiry Expiry) (o outcome, known bool) {
	exists, old := len(c.items) > 0, c.nameAt(0)
	switch name {
	case "GET":
		o = c.says(old)
	case "EXISTS":
		o = c.says(flag(exists))
	case "DEL":
		o = content{}.says(flag(exists))
	case "DELIFEQ":
		if o = c.says("0"); exists && old == args[0] {
			o = content{}.says("1")
		}
	case "PEXPIREAT":
		if o = c.says("0"); exists {
			o = content{c.items, expiry}.says("1")
		}
	case "INCRBY":
		sum := text(number(old) + number(args[0]))
		o = content{[]item{{name: sum}}, c.expiry}.says(sum)
	case "SET":
		o = content{[]item{{name: args[0]}}, expiry}.says("OK")
		if options := args[1:]; len(options) > 0 && (options[0] == "NX" && exists || options[0] == "IFEQ" && (!exists || old != options[1])) {
			o = c.says(Nil)
		}
	default:
		return o, false
	}
	return o, true
}

// doNamed has the commands that find an item of a hash, set or sorted set by its name.
func (c content) doNamed(name string, args []string, _ Expiry) (o outcome, known bool) {
	o = c.says()
	switch name {
	case "HSET":
		o = c.put(item{name: args[0], value: args[1]}).says(flag(c.find(args[0]) < 0))
	case "SADD":
		o = c.put(item{name: args[0]}).says(flag(c.find(args[0]) < 0))
	case "ZADD":
		o = c.put(item{name: args[1], score: number(args[0])}).says(flag(c.find(args[1]) < 0))
	case "ZINCRBY":
		member := item{name: args[1], score: number(args[0])}
		if i := c.find(member.name); i >= 0 {
			member.score += c.items[i].score
		}
		o = c.put(member).says(text(member.score))
	case "HDEL", "SREM", "ZREM":
		o = c.without(args[0]).says(flag(c.find(args[0]) >= 0))
	case "SISMEMBER":
		o = c.says(flag(c.find(args[0]) >= 0))
	case "ZRANK":
		if o = c.says(Nil); c.find(args[0]) >= 0 {
			o = c.says(text(c.find(args[0])))
		}
	case "HMGET":
		for _, field := range args {
			if i := c.find(field); i >= 0 {
				o.reply = append(o.reply, c.items[i].value)
			} else {
				o.reply = append(o.reply, Nil)
			}
		}
	default:
		return o, false
	}
	return o, true
}

// doOrdered has the commands that go by position, or take all items.
func (c content) doOrdered(name string, args []string, _ Expiry) (o outcome, known bool) {
	n := len(c.items)
	switch name {
	case "SCARD", "ZCARD", "LLEN":
		o = c.says(text(n))
	case "SMEMBERS":
		o = c.list(0, n, false)
	case "LRANGE", "ZRANGE":
		from, to := c.span(args[0], args[1])
		o = c.list(from, to, slices.Contains(args, "WITHSCORES"))
	case "LPUSH":
		o = c.replace(0, 0, item{name: args[0]}).says(text(n + 1))
	case "RPUSH":
		o = c.replace(n, n, item{name: args[0]}).says(text(n + 1))
	case "LPOP", "SPOP":
		o = c.replace(0, min(n, 1)).says(c.nameAt(0))
	case "RPOP":
		o = c.replace(max(n-1, 0), n).says(c.nameAt(n - 1))
	case "ZPOPMIN":
		o = c.replace(0, min(n, 1)).says(c.list(0, min(n, 1), true).reply...)
	case "LTRIM":
		from, to := c.span(args[0], args[1])
		o = c.replace(0, n, c.items[from:to]...).says("OK")
	default:
		return o, false
	}
	return o, true
}

// matches reports whether a command's reply is the model's. Nil is any reply.
func matches(command, got, want []string) bool {
	if command[0] == "SMEMBERS" && got != nil { // its order is the server's choice
		return slices.Equal(slices.Sorted(slices.Values(got)), want)
	}
	return got == nil || slices.Equal(got, want)
}

func (c content) says(reply ...string) outcome { return outcome{c, reply} }

func (c content) nameAt(i int) string {
	if i < 0 || i >= len(c.items) {
		return Nil
	}
	return c.items[i].name
}

func (c content) find(name string) int {
	return slices.IndexFunc(c.items, func(i item) bool { return i.name == name })
}

// replace puts some items in place of those from one position up to another.
func (c content) replace(from, to int, items ...item) content {
	if c.items = slices.Concat(c.items[:from], items, c.items[to:]); len(c.items) == 0 {
		return content{}
	}
	return c
}

func (c content) without(name string) content {
	if i := c.find(name); i >= 0 {
		return c.replace(i, i+1)
	}
	return c
}

func (c content) put(add item) content {
	c.items = c.without(add.name).items
	at, _ := slices.BinarySearchFunc(c.items, add, func(a, b item) int { return cmp.Or(cmp.Compare(a.score, b.score), cmp.Compare(a.name, b.name)) })
	return c.replace(at, at, add)
}

// span turns a first and a last index, which count from the end if negative, into bounds of the items.
func (c content) span(first, last string) (from, to int) {
	n := len(c.items)
	position := func(index string) int {
		i := int(number(index))
		if i < 0 {
			return i + n
		}
		return i
	}
	from = min(max(position(first), 0), n)
	return from, min(max(position(last)+1, from), n)
}

func (c content) list(from, to int, scores bool) outcome {
	o := c.says()
	for _, i := range c.items[from:to] {
		if o.reply = append(o.reply, i.name); scores {
			o.reply = append(o.reply, text(i.score))
		}
	}
	return o
}

// number takes Nil for zero, as a counter does.
func number(word string) int64 {
	n, _ := strconv.ParseInt(word, 10, 64)
	return n
}

func text[N int | int64](n N) string { return strconv.FormatInt(int64(n), 10) }

func flag(yes bool) string {
	if yes {
		return "1"
	}
	return "0"
}
