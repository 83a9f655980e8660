package command

type group struct {
	name  string
	specs []Spec
}

// table defines every command. Those without a function are the gateway's own.
func table() []group {
	var (
		none  = KeyRange{}
		one   = KeyRange{1, 1, 1}
		two   = KeyRange{1, 2, 1}
		all   = KeyRange{1, -1, 1}
		pairs = KeyRange{1, -1, 2}
	)
	def := func(name string, arity int, flags Flags, keys KeyRange, run func(*request, Args) error, syntax, summary string) Spec {
		return Spec{Name: name, Arity: arity, Flags: flags, Keys: keys, Syntax: syntax, Summary: summary, run: run}
	}
	const (
		lifetime  = "EX seconds | PX ms | EXAT unix-seconds | PXAT unix-ms"
		condition = " [NX | XX | GT | LT]"
		script    = " numkeys [key ...] [arg ...]"
	)
	return []group{
		{"string", []Spec{
			def("get", 2, 0, one, onString(get), "key", "Returns a string."),
			def("set", -3, Write, one, set, "key value [NX | XX | IFEQ old] [GET] ["+lifetime+" | KEEPTTL]", "Sets a string. With IFEQ, only if it now equals old."),
			def("setex", 4, Write, one, setex("setex", "ex"), "key seconds value", "Sets a string that expires."),
			def("psetex", 4, Write, one, setex("psetex", "px"), "key ms value", "Sets a string that expires."),
			def("setnx", 3, Write, one, msetnx, "key value", "Sets a string if the key is absent."),
			def("getset", 3, Write, one, onString(getset), "key value", "Sets a string and returns the old one."),
			def("getdel", 2, Write, one, onString(getdel), "key", "Returns a string and deletes it."),
			def("getex", -2, Write, one, getex, "key ["+lifetime+" | PERSIST]", "Returns a string and changes its expiry."),
			def("delifeq", 3, Write, one, onString(delifeq), "key value", "Deletes a string if it equals the value."),
			def("mget", -2, Spans, all, mget, "key [key ...]", "Returns strings."),
			def("mset", -3, Write|Spans, pairs, mset, "key value [key value ...]", "Sets strings."),
			def("msetnx", -3, Write, pairs, msetnx, "key value [key value ...]", "Sets strings if all the keys are absent."),
			def("incr", 2, Write, one, incr(1), "key", "Adds one to an integer."),
			def("decr", 2, Write, one, incr(-1), "key", "Takes one from an integer."),
			def("incrby", 3, Write, one, incr(1), "key n", "Adds to an integer."),
			def("decrby", 3, Write, one, incr(-1), "key n", "Takes from an integer."),
			def("incrbyfloat", 3, Write, one, onString(incrbyfloat), "key n", "Adds to a decimal."),
			def("append", 3, Write, one, onString(appendTo), "key value", "Adds to the end of a string."),
			def("strlen", 2, 0, one, onString(strlen), "key", "Returns a string's length."),
			def("getrange", 4, 0, one, getrange, "key start end", "Returns part of a string."),
			def("setrange", 4, Write, one, setrange, "key offset value", "Overwrites part of a string."),
		}},
		{"hash", []Spec{
			def("hset", -4, Write, one, hset, "key field value [field value ...]", "Sets fields and counts the new ones."),
			def("hmset", -4, Write, one, hmset, "key field value [field value ...]", "Sets fields."),
			def("hsetnx", 4, Write, one, onHash(hsetnx), "key field value", "Sets a field if it is absent."),
			def("hget", 3, 0, one, onHash(hget), "key field", "Returns a field's value."),
			def("hmget", -3, 0, one, onHash(hmget), "key field [field ...]", "Returns fields' values."),
			def("hgetall", 2, 0, one, hlist(true, true), "key", "Returns all fields and values."),
			def("hkeys", 2, 0, one, hlist(true, false), "key", "Returns all fields."),
			def("hvals", 2, 0, one, hlist(false, true), "key", "Returns all values."),
			def("hdel", -3, Write, one, onHash(hdel), "key field [field ...]", "Deletes fields."),
			def("hlen", 2, 0, one, onHash(hlen), "key", "Counts the fields."),
			def("hexists", 3, 0, one, onHash(hexists), "key field", "Says whether a field exists."),
			def("hstrlen", 3, 0, one, onHash(hstrlen), "key field", "Returns the length of a field's value."),
			def("hincrby", 4, Write, one, hincrby, "key field n", "Adds to an integer field."),
			def("hincrbyfloat", 4, Write, one, hincrbyfloat, "key field n", "Adds to a decimal field."),
			def("hscan", -3, 0, one, hscan, "key cursor [MATCH pattern] [COUNT n] [NOVALUES]", "Lists fields a page at a time."),
			def("hrandfield", -2, 0, one, hrandfield, "key [count [WITHVALUES]]", "Returns fields chosen at random."),
		}},
		{"generic", []Spec{
			def("del", -2, Write|Spans, all, countKeys(true), "key [key ...]", "Deletes keys."),
			def("unlink", -2, Write|Spans, all, countKeys(true), "key [key ...]", "Is the same as DEL."),
			def("exists", -2, Spans, all, countKeys(false), "key [key ...]", "Counts the keys that exist."),
			def("touch", -2, Spans, all, countKeys(false), "key [key ...]", "Is the same as EXISTS, since nothing is evicted."),
			def("type", 2, 0, one, onKey(typeOf), "key", "Returns string, hash or none."),
			def("expire", -3, Write, one, expire("expire", seconds), "key seconds"+condition, "Sets a key's time to live."),
			def("pexpire", -3, Write, one, expire("pexpire", millis), "key ms"+condition, "Sets a key's time to live."),
			def("expireat", -3, Write, one, expire("expireat", unixSeconds), "key unix-seconds"+condition, "Sets when a key expires."),
			def("pexpireat", -3, Write, one, expire("pexpireat", unixMillis), "key unix-ms"+condition, "Sets when a key expires."),
			def("ttl", 2, 0, one, ttl(seconds), "key", "Returns the time to live in seconds."),
			def("pttl", 2, 0, one, ttl(millis), "key", "Returns the time to live in milliseconds."),
			def("expiretime", 2, 0, one, ttl(unixSeconds), "key", "Returns when a key expires, in seconds."),
			def("pexpiretime", 2, 0, one, ttl(unixMillis), "key", "Returns when a key expires, in milliseconds."),
			def("persist", 2, Write, one, onKey(persist), "key", "Removes a key's expiry."),
			def("rename", 3, Write, two, rename, "key newkey", "Renames a key."),
			def("renamenx", 3, Write, two, renamenx, "key newkey", "Renames a key if the new name is free."),
			def("scan", -2, 0, none, nil, "cursor [MATCH pattern] [COUNT n] [TYPE type]", "Lists keys a page at a time. A cursor works on any gateway."),
			def("randomkey", 1, 0, none, nil, "", "Returns some key."),
			def("keys", 2, Guarded, none, nil, "pattern", "Lists all keys that fit a pattern."),
		}},
		{"transactions", []Spec{
			def("multi", 1, 0, none, nil, "", "Starts a transaction, whose keys must share a hash tag."),
			def("exec", 1, 0, none, nil, "", "Runs the transaction. Replies nil if a watched key has changed."),
			def("discard", 1, 0, none, nil, "", "Drops the transaction."),
			def("watch", -2, 0, all, nil, "key [key ...]", "Makes the next EXEC depend on keys staying unchanged."),
			def("unwatch", 1, 0, none, acknowledge, "", "Forgets the watched keys."),
		}},
		{"scripting", []Spec{
			def("eval", -3, Write|Script, none, evalScript(true), "script"+script, "Runs a Lua script atomically."),
			def("evalsha", -3, Write|Script, none, unknownScript, "sha1"+script, "Runs a script that was sent before."),
			def("eval_ro", -3, Script, none, evalScript(false), "script"+script, "Runs a script that only reads."),
			def("evalsha_ro", -3, Script, none, unknownScript, "sha1"+script, "Runs a script that was sent before and only reads."),
			def("script", -2, 0, none, nil, "LOAD script | EXISTS sha1 [sha1 ...]", "Stores a script for all gateways, or looks for one."),
		}},
		{"connection", []Spec{
			def("hello", -1, 0, none, nil, "[2 | 3 [AUTH default password] [SETNAME name]]", "Chooses the protocol version."),
			def("auth", -2, 0, none, nil, "[default] password", "Gives the gateway's password."),
			def("ping", -1, 0, none, ping, "[message]", "Checks that the gateway answers."),
			def("echo", 2, 0, none, echo, "message", "Returns the message."),
			def("select", 2, 0, none, selectDB, "0", "Accepts database 0, the only one."),
			def("client", -2, 0, none, nil, "ID | GETNAME | SETNAME name | SETINFO attribute value | INFO | LIST | TRACKING (OFF | ON OPTIN) | MAINT_NOTIFICATIONS (ON | OFF)", "Names or lists this gateway's connections."),
			def("readonly", 1, 0, none, acknowledge, "", "Changes nothing: reads are never stale."),
			def("readwrite", 1, 0, none, acknowledge, "", "Changes nothing."),
			def("reset", 1, 0, none, nil, "", "Returns the connection to its first state."),
			def("quit", -1, 0, none, nil, "", "Closes the connection after earlier replies."),
		}},
		{"server", []Spec{
			def("info", -1, 0, none, nil, "[section ...]", "Describes this gateway. The section keyspace, which asks every shard, comes only if it is named."),
			def("command", -1, 0, none, nil, "[COUNT | LIST | INFO [name ...] | DOCS [name ...] | GETKEYS command ...]", "Describes commands."),
			def("config", -2, 0, none, nil, "GET pattern [pattern ...]", "Returns the few settings that tools ask for."),
			def("cluster", -2, 0, none, nil, "subcommand", "Fails, which tells clients to use standalone mode."),
			def("time", 1, 0, none, timeNow, "", "Returns the time: the gateway's, or in a script or transaction the shard's."),
			def("dbsize", 1, 0, none, nil, "", "Counts the keys, by asking every shard."),
			def("flushdb", -1, Write|Guarded, none, nil, "[SYNC | ASYNC]", "Deletes every key, in steps."),
			def("flushall", -1, Write|Guarded, none, nil, "[SYNC | ASYNC]", "Is the same as FLUSHDB."),
		}},
		{"internal", []Spec{
			def("_watch", 2, internal, one, onKey(watch), "", ""),
			def("_exec", -2, internal, none, exec, "", ""),
			def("_scan", -2, internal, none, scanStep, "", ""),
			def("_script", 2, internal, none, getScript, "", ""),
			def("_load", 2, internal|Write, none, putScript, "", ""),
			def("_count", 1, internal, none, countStored, "", ""),
			def("_census", 3, internal, none, censusStep, "", ""),
			def("_flush", 2, internal|Write, none, flushStep, "", ""),
			def("_restore", -3, internal|Write, none, restoreStep, "", ""),
			def("_note", -1, internal, none, restoreNote, "", ""),
		}},
	}
}
