package command

import (
	"slices"
	"strings"
	"sync"
)

// An act is what a rule can allow: a command, or one subcommand. Its categories and its needs follow from its
// Spec, but for the lists here. So a new command needs every right to its keys that it could, until it is listed.

// access is a set of rights to a key. A command that needs none of them must still have one.
type access uint8

const (
	toRead access = 1 << iota
	toWrite
	toBoth = toRead | toWrite
)

type act struct {
	// name has a subcommand behind a bar.
	name       string
	spec       *Spec
	categories []string
	// subs are the places of a command's subcommands among the acts.
	subs []int
	// first is what it needs of its first key, rest of the others, and whole of every key that there is.
	first, rest, whole access
}

// Categories returns Valkey's categories of commands.
func Categories() []string {
	return strings.Fields(`keyspace read write set sortedset list hash string bitmap hyperloglog geo stream pubsub
		admin fast slow blocking dangerous connection transaction scripting`)
}

// CommandsIn returns the commands and subcommands of a category.
func CommandsIn(category string) (names []string) {
	for _, a := range allActs() {
		if a.subs == nil && slices.Contains(a.categories, category) {
			names = append(names, a.name)
		}
	}
	return names
}

var subcommands = map[string]string{
	"acl": "whoami list users cat log", "client": "id getname setname setinfo info list kill tracking caching maint_notifications",
	"cluster": "slots shards nodes info myid myshardid keyslot replicas slaves", "command": "count list info docs getkeys",
	"config": "get set", "memory": "usage", "object": "encoding refcount idletime freq",
	"pubsub": "channels shardchannels numsub shardnumsub numpat", "script": "load exists", "slowlog": "get len reset",
	"xgroup": "create setid destroy createconsumer delconsumer", "xinfo": "stream groups consumers",
}

// In these lists a command stands for its subcommands too.
const (
	fastActs = `get setnx getset getdel getex delifeq mget incr decr incrby decrby incrbyfloat append strlen getbit bitfield_ro pfadd
		hset hmset hsetnx hget hmget hdel hlen hexists hstrlen hincrby hincrbyfloat hgetdel hgetex hsetex
		hexpire hpexpire hexpireat hpexpireat httl hpttl hexpiretime hpexpiretime hpersist
		sadd srem scard sismember smismember spop smove lpush rpush lpushx rpushx lpop rpop llen
		zadd zincrby zrem zcard zscore zmscore zrank zrevrank zcount zlexcount zpopmin zpopmax bzpopmin bzpopmax
		xadd xlen xdel xsetid xack xclaim xautoclaim publish spublish multi discard watch unwatch
		unlink exists touch type expire pexpire expireat pexpireat ttl pttl expiretime pexpiretime persist renamenx move
		hello auth ping echo select readonly readwrite reset quit time dbsize role`
	adminActs     = `role client|list client|kill slowlog config hotspots acl|list acl|users acl|log cluster|replicas cluster|slaves`
	dangerousActs = adminActs + ` sort sort_ro restore restore-asking keys info flushdb flushall`

	// sizeActs tell only whether something is there, or how large it is.
	sizeActs = `strlen hlen hexists hstrlen scard sismember zcard llen xlen exists touch type object memory watch`
	// blindActs write, and reply with no value.
	blindActs = `set setex psetex setnx delifeq mset msetnx msetex pfadd append setrange sadd srem geoadd
		hset hmset hsetnx hdel hsetex hexpire hpexpire hexpireat hpexpireat hpersist
		zadd zrem zremrangebyrank zremrangebyscore zremrangebylex lpush rpush lpushx rpushx lset ltrim linsert lrem
		xadd xdel xtrim xsetid xgroup xack del unlink expire pexpire expireat pexpireat persist restore restore-asking`
	movingActs  = `smove lmove rpoplpush blmove brpoplpush rename renamenx`
	storingActs = `sunionstore sinterstore sdiffstore zrangestore zunionstore zinterstore zdiffstore geosearchstore bitop`
	copyingActs = `copy georadius georadiusbymember sort`
)

// allActs has each command at its Number, and then the subcommands.
var allActs = sync.OnceValue(func() []act {
	acts := make([]act, 1+len(public))
	for _, spec := range public {
		a := newAct(spec, spec.Name)
		for sub := range strings.FieldsSeq(subcommands[spec.Name]) {
			a.subs = append(a.subs, len(acts))
			acts = append(acts, newAct(spec, spec.Name+"|"+sub))
		}
		acts[spec.Number] = a
	}
	return acts
})

func (a *act) among(list string) bool {
	for name := range strings.FieldsSeq(list) {
		if name == a.name || name == a.spec.Name {
			return true
		}
	}
	return false
}

func newAct(spec *Spec, name string) act {
	a := act{name: name, spec: spec}
	a.categories = slices.DeleteFunc(Categories(), func(category string) bool { return !a.isIn(category) })
	switch {
	case a.among("flushdb flushall"):
		a.whole = toWrite
	case a.among("hotspots slowlog|get"): // which show anybody's keys
		a.whole = toRead
	case a.among(sizeActs):
	case !spec.Has(Write):
		a.first, a.rest = toRead, toRead
	case a.among(blindActs):
		a.first, a.rest = toWrite, toWrite
	case a.among(movingActs):
		a.first, a.rest = toBoth, toWrite
	case a.among("pfmerge"):
		a.first, a.rest = toBoth, toRead
	case a.among(storingActs):
		a.first, a.rest = toWrite, toRead
	case a.among(copyingActs):
		a.first, a.rest = toRead, toWrite
	default:
		a.first, a.rest = toBoth, toBoth
	}
	return a
}

func (a *act) isIn(category string) bool {
	spec := a.spec
	onData := spec.Group != "pubsub" && spec.Group != "scripting" && spec.Name != "watch"
	switch category {
	case "keyspace":
		return (spec.Group == "generic" && !spec.isSort()) || a.among("dbsize flushdb flushall")
	case "read":
		return onData && spec.UsesDatabase() && !spec.Has(Write)
	case "write":
		return onData && spec.Has(Write)
	case "sortedset":
		return spec.Group == "sorted-set" || spec.isSort()
	case "list", "set":
		return spec.Group == category || spec.isSort()
	case "transaction": // ONCE stores its reply, so it is only among the writes
		return spec.Group == "transactions" && !spec.Has(Wraps)
	case "connection":
		return spec.Group == category || a.among("command wait waitaof")
	case "admin":
		return a.among(adminActs)
	case "dangerous":
		return a.among(dangerousActs)
	case "fast", "slow":
		return a.among(fastActs) == (category == "fast")
	case "blocking":
		return spec.MayBlock() || a.among("wait waitaof")
	}
	return spec.Group == category
}
