package command_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func TestAScanListsTagsThatAreLargerThanAReply(t *testing.T) {
	s, long, left := newShard(t), strings.Repeat("n", 16_000), map[string]bool{}
	for tag, keys := range map[string]int{"{a}": 3500, "{b}": 1500, "{c}": 1000, "": 50} {
		for i := range keys {
			key := tag + strconv.Itoa(i) + long
			s.do("set", key, "v")
			left[key] = true
		}
	}
	k, held := s.keyspace(), 0
	k.Dropped = func(name []byte) { held -= len(name) }
	k.Ask = func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		if held > command.MaxReplyBytes {
			t.Fatalf("it holds %d bytes of names", held)
		}
		v, err := s.ask(shard, write, args)
		for _, name := range v.Items[2].Items {
			held += len(name.Text)
		}
		return v, err
	}
	for cursor, pages := uint64(0), 0; cursor != 0 || pages == 0; pages++ {
		next, keys, err := k.Scan(command.Words(strconv.FormatUint(cursor, 10), "count", "1000"))
		if cursor, held = next, 0; err != nil || next >= 1<<53 || pages > 20 {
			t.Fatalf("page %d has the cursor %d: %v", pages, next, err)
		}
		for i, key := range keys {
			if !left[string(key)] {
				t.Fatalf("%.10s came twice", key)
			}
			if delete(left, string(key)); i%4 == 0 { // the next page must not depend on those that have come
				s.do("del", string(key))
			}
		}
	}
	if len(left) > 0 {
		t.Errorf("%d keys were not listed", len(left))
	}
}
