package command

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// watchKeys is how many keys one request watches. Their tokens fit a reply, however long the names.
	watchKeys = 512
	// watchesAtOnce is how many such requests are in flight together.
	watchesAtOnce = 256
)

// AskTag runs a body on the shard of a hash tag, and waits for its reply. It must be safe for concurrent use.
type AskTag func(tag uint64, write bool, body []byte) ([]byte, error)

// Watch returns a token for each key's present state, to pass to Transaction.
func Watch(db DB, keys Args, ask AskTag) ([][]byte, error) {
	byTag := map[uint64][]int{}
	for i, key := range keys {
		tag := cluster.Hash(key)
		byTag[tag] = append(byTag[tag], i)
	}
	tokens := make([][]byte, len(keys))
	// fetch fills in the tokens of some keys of one tag, and returns those that take a write.
	fetch := func(tag uint64, write bool, some []int) (absent []int, err error) {
		body := AppendHeader(nil, resp.RESP2, Whole)
		for _, i := range some {
			body = Append(body, db.In(Args{[]byte("_watch"), keys[i]})...)
		}
		reply, err := ask(tag, write, body)
		if err != nil {
			return nil, err
		}
		values, err := Replies(reply)
		if err != nil {
			return nil, err
		}
		for n, v := range values {
			if v.Err() != nil {
				return nil, v.Err()
			} else if len(values) != len(some) {
				return nil, fmt.Errorf("%d tokens came for %d keys", len(values), len(some))
			}
			if tokens[some[n]] = v.Text; v.Kind == resp.Nil {
				absent = append(absent, some[n])
			}
		}
		return absent, nil
	}
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(watchesAtOnce)
	for tag, all := range byTag {
		for some := range slices.Chunk(all, watchKeys) {
			group.Go(func() error {
				if failed.Err() != nil {
					return context.Cause(failed)
				}
				absent, err := fetch(tag, false, some)
				if len(absent) > 0 {
					_, err = fetch(tag, true, absent)
				}
				return err
			})
		}
	}
	return tokens, group.Wait()
}
