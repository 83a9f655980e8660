package topiclog

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Subscribers counts those of some channels, through all gateways.
func Subscribers(k command.Keyspace, kind command.TopicKind, channels command.Args) ([]int64, error) {
	counts := make([]int64, len(channels))
	return counts, inParallel(len(channels), func(i int) error {
		tag := command.ExchangeOf(channels[i])[0]
		v, err := k.Ask(cluster.Point(cluster.Hash(tag)), false, command.Args{[]byte("_audience"), tag, {byte(kind)}, channels[i]})
		counts[i] = v.Int
		return err
	})
}

// Topics lists those of a kind that have subscribers and fit a pattern, in order.
func Topics(k command.Keyspace, kind command.TopicKind, pattern []byte) (command.Args, error) {
	found := make([]command.Args, command.Exchanges)
	if kind == command.Pattern {
		found = found[:1]
	}
	var size atomic.Int64
	ask := func(i int, share ...[]byte) error {
		v, err := k.Ask(cluster.Point(cluster.Hash(command.ExchangeTags[i])), false, append(command.Args{[]byte("_topics"), command.ExchangeTags[i], {byte(kind)}, pattern}, share...))
		for _, name := range v.Items {
			if found[i] = append(found[i], name.Text); size.Add(int64(len(name.Text))) > command.MaxReplyBytes {
				return command.ErrReplySize
			}
		}
		return err
	}
	crowded := make([]bool, len(found))
	err := inParallel(len(found), func(i int) error {
		err := ask(i)
		if crowded[i] = errors.Is(err, command.ErrReplySize); crowded[i] {
			return nil
		}
		return err
	})
	for i := 0; i < len(found) && err == nil; i++ { // one at a time, since each may fill a reply
		if crowded[i] {
			err = ask(i, []byte("all"))
		}
	}
	return slices.SortedFunc(slices.Values(slices.Concat(found...)), bytes.Compare), err
}

func inParallel(n int, do func(i int) error) error {
	var group errgroup.Group
	for first := range min(n, command.Exchanges) {
		group.Go(func() (err error) {
			for i := first; i < n && err == nil; i += command.Exchanges {
				err = do(i)
			}
			return err
		})
	}
	return group.Wait()
}

// countAudience is "_audience tag kind channel".
func countAudience(x *command.Request, args command.Args) error {
	e := openExchange(x, cluster.Hash(args[1]))
	a, _ := e.channels.Get(slices.Concat(args[2], args[3]))
	_ = x.Integer(e.countSurely(a))
	return cmp.Or(e.err, e.channels.Err())
}

// listTopics is "_topics tag kind pattern [all]". An exchange has its share of a reply, or all of one.
func listTopics(x *command.Request, args command.Args) error {
	e := openExchange(x, cluster.Hash(args[1]))
	var names command.Args
	var audiences []audience
	size, limit := 0, command.MaxReplyBytes/command.Exchanges
	if len(args) > 4 {
		limit = command.MaxReplyBytes
	}
	add := func(name []byte, a audience) bool {
		if x.Match(args[3], name) {
			names, audiences, size = append(names, bytes.Clone(name)), append(audiences, bytes.Clone(a)), size+len(name)
		}
		return size <= limit
	}
	if bytes.Equal(args[2], []byte{byte(command.Pattern)}) {
		e.eachPattern(add)
	} else {
		e.channels.Scan(func(_ uint32, field, a []byte) bool {
			name, ofKind := bytes.CutPrefix(field, args[2])
			return !ofKind || add(name, a)
		})
	}
	if size > limit {
		return command.ErrReplySize
	}
	heard := names[:0]
	for i, name := range names {
		if e.countSurely(audiences[i]) > 0 {
			heard = append(heard, name)
		}
	}
	x.Out = resp.AppendCommand(x.Out, heard...)
	return cmp.Or(e.err, e.channels.Err())
}
