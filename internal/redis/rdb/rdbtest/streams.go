package rdbtest

import (
	"crypto/sha1"
	"fmt"
	"regexp"
	"time"
)

// streams are the keys that addStreams makes.
var streams = []string{"stream:items", "stream:large", "stream:empty", "stream:emptied"}

// addStreams makes streams with entries of every shape, deleted and trimmed ones, and groups in every state.
func (s *Server) addStreams(items []any) {
	for i, item := range items {
		if len(fmt.Sprintf("%s", item)) == 16378 && s.Version < 7.04 {
			continue // which older and newer servers pack differently, so that each crashes on the other's file
		}
		s.Do("xadd", "stream:items", fmt.Sprint(uint64(1)<<i, "-", 50000-1000*i), "f", item)
		s.Do("xadd", "stream:items", fmt.Sprint(uint64(1)<<i, "-", uint64(1)<<63), item, i, "f", item)
	}
	s.Do("eval", "for i = 1, 3000 do redis.call('xadd', KEYS[1], i .. '-1', 'n', i, 'state', 'paid') end return 1", 1, "stream:large")
	for _, group := range []string{"workers", "", "idle"} {
		s.Do("xgroup", "create", "stream:large", group, 0)
	}
	for _, consumer := range []string{"b", "a", "", "b"} {
		s.Do("xreadgroup", "group", "workers", consumer, "count", 400, "streams", "stream:large", ">")
	}
	s.Do("xreadgroup", "group", "", "7", "count", 3, "streams", "stream:large", ">")
	s.Do("xgroup", "createconsumer", "stream:large", "workers", "new")
	s.Do("xack", "stream:large", "workers", "20-1", "500-1")
	s.Do("xclaim", "stream:large", "workers", "a", 0, "30-1", "time", time.Now().Add(-time.Hour).UnixMilli(), "retrycount", 70000)
	s.Do("xdel", "stream:large", "9-1", "2500-1", "3000-1")
	s.Do("xtrim", "stream:large", "minid", 4)
	s.Do("xgroup", "create", "stream:empty", "workers", "$", "mkstream")
	s.Do("xadd", "stream:emptied", "maxlen", 0, "5-5", "f", "v")
}

// packing is what XINFO says of how a stream is stored. An empty one's first id depends on the file that it came from.
var packing = regexp.MustCompile(`radix-tree-\w+ \d+|recorded-first-entry-id \S+ entries \[\]`)

// DescribeStream sums up all of a stream. DEBUG DIGEST has only its entries.
func (s *Server) DescribeStream(key any) string {
	return fmt.Sprintf("%.4x", sha1.Sum(packing.ReplaceAll(fmt.Append(nil, s.Do("xinfo", "stream", key, "full", "count", 0)), nil)))
}
