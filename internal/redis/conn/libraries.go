package conn

import (
	"bytes"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// Some libraries take no error for a reason to try again: they exit, or drop the job in hand. Their commands persist (workers.go).
// No other's writes may, since many clients time out and then send them again. Nothing in RESP says which kind a client is,
// so these are known by what they send. journal/bugs/workers-quit-in-a-stall.md has the options.

// library is such a one.
type library struct {
	// drivers start what its connections say in CLIENT SETINFO. An empty one stands for those that say nothing.
	drivers []string
	// sent reports whether a command is its own. Names are its keys, or its channel.
	sent func(spec *command.Spec, args, names command.Args) bool
	// shares means that an application may use the same connection at the same time, so only those commands persist.
	shares bool
	// reconnects means that it goes on after any lost connection, and sends no job again.
	reconnects bool
	// guarded means that its writes check a lock, or only take a job, so that a late one undoes nothing.
	guarded bool
}

var libraries = []library{
	{drivers: []string{"redis-py"}, sent: byCelery},
	{drivers: []string{"redis-py"}, sent: byCeleryWorker, reconnects: true},
	{drivers: []string{"redis-py"}, sent: byRQ},
	{drivers: []string{"", "redis-rb", "redis-client"}, sent: bySidekiq},
	{drivers: []string{"node-redis", "ioredis"}, sent: bySocketIO, shares: true},
	{drivers: []string{"node-redis", "ioredis"}, sent: byBullMQ, shares: true, guarded: true},
}

var (
	celeryMarks        = command.Words("_kombu.", "celery-task", "\x06\x16")
	celeryWorkerMarks  = command.Words("unacked_index", "unacked_mutex", ".celeryev/")
	rqKeys             = command.Words("rq:")
	sidekiqQueues      = command.Words("queue:")
	sidekiqFailed      = command.Words("retry", "dead")
	sidekiqDue         = command.Words("retry", "schedule")
	bullMQStalled      = command.Words(":stalled")
	socketIONamespaces = command.Words("#/")
)

// byCelery allows for a global_keyprefix. Its queues have any name, but for the marks of lower priorities.
func byCelery(spec *command.Spec, args, names command.Args) bool {
	return anyWith(names, bytes.Contains, celeryMarks) ||
		(spec.Name == "lpush" && bytes.HasPrefix(args[2], []byte(`{"body": `)) && bytes.Contains(args[2], []byte(`"delivery_tag": `)))
}

func byCeleryWorker(spec *command.Spec, args, names command.Args) bool {
	return anyWith(names, bytes.Contains, celeryWorkerMarks) || (spec.Name == "brpop" && byCelery(spec, args, names))
}

func byRQ(_ *command.Spec, _, names command.Args) bool {
	return anyWith(names, bytes.HasPrefix, rqKeys)
}

// bySidekiq knows only its server: the fetch of a job, the scheduler's, and the keeping of one that has failed.
func bySidekiq(spec *command.Spec, args, names command.Args) bool {
	switch spec.Name {
	case "brpop":
		return anyWith(names, bytes.HasPrefix, sidekiqQueues) && string(args[len(args)-1]) == "2"
	case "zadd":
		return anyWith(names, bytes.Equal, sidekiqFailed)
	}
	return spec.Has(command.Script) && len(names) == 1 && anyWith(names, bytes.Equal, sidekiqDue)
}

func bySocketIO(spec *command.Spec, _, names command.Args) bool {
	return spec.Publishes() && anyWith(names, bytes.Contains, socketIONamespaces)
}

// byBullMQ knows only its worker: the scripts that take a job, keep its lock, and put it away.
func byBullMQ(spec *command.Spec, _, names command.Args) bool {
	return spec.Has(command.Script) && anyWith(names, bytes.HasSuffix, bullMQStalled)
}

func anyWith(names command.Args, has func(name, mark []byte) bool, marks command.Args) bool {
	return slices.ContainsFunc(names, func(name []byte) bool {
		return slices.ContainsFunc(marks, func(mark []byte) bool { return has(name, mark) })
	})
}

// librariesOn returns those that may use a driver.
func librariesOn(driver string) []library {
	return slices.DeleteFunc(slices.Clone(libraries), func(l library) bool {
		return !slices.ContainsFunc(l.drivers, func(start string) bool { return strings.HasPrefix(driver, start) && (start != "" || driver == "") })
	})
}

var unnamedLibraries = librariesOn("")

// recognize notes whether the command in hand is such a library's.
func (c *session) recognize(spec *command.Spec, args command.Args) {
	if c.worker, c.guarded = c.wholly, false; len(c.libraries) == 0 {
		return
	}
	names, step := spec.KeysIn(args)
	if spec.Keys.Channel {
		names = args[1:2]
	} else if step > 1 {
		names = names[:1]
	}
	for _, l := range c.libraries {
		if (!c.wholly || l.reconnects) && l.sent(spec, args, names) {
			c.worker, c.wholly, c.guarded = true, !l.shares, l.guarded
			c.pipe.retries.reconnects = c.pipe.retries.reconnects || l.reconnects
		}
	}
}
