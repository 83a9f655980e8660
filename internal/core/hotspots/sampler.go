package hotspots

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// One request in 1<<sampleBits is looked at.
	sampleBits = 5
	// window is how long samples are gathered before they are reported.
	window = 5 * time.Second
	// counters bounds the keys being counted. A count is low by at most the window's samples over this.
	counters = 256
	// leastSamples of a key in a window, about 25 requests a second, make it worth naming.
	leastSamples = 4
)

// Sampler counts a sample of the requests to a node's leaders by key and by tag.
// A quorum read asks three voters, but always the leader, so it counts once.
type Sampler struct {
	keys, tags summary
	began      time.Duration
	// recent has the last requests counted, so that a second try is not.
	recent [16]uint64
	next   int
}

// fingerprint mixes evenly, so that a client that goes round its keys in step is sampled fairly.
func fingerprint(session cluster.NodeID, seq uint64) uint64 {
	x := (seq + uint64(session)) * 0x9e3779b97f4a7c15
	return (x ^ x>>32) * 0xbf58476d1ce4e5b9
}

// Picks reports whether a request is in the sample. It is all that most requests pay.
func Picks(session cluster.NodeID, seq uint64) bool {
	return fingerprint(session, seq)>>(64-sampleBits) == 0
}

// Count takes a request that Picks chose.
func (s *Sampler) Count(session cluster.NodeID, q *wire.Request, db uint8, name []byte) {
	id := fingerprint(session, q.Seq)
	if slices.Contains(s.recent[:], id) {
		return
	}
	s.recent[s.next], s.next = id, (s.next+1)%len(s.recent)
	if s.keys == nil {
		s.keys, s.tags = summary{}, summary{}
	}
	s.keys.count(keyOf(q.Shard, db, name))
	s.tags.count(keyOf(q.Shard, 0, cluster.Tag(name)))
}

// summary keeps the most frequent of what it counts, by the method of Misra and Gries.
type summary map[wire.Key]int64

func (s summary) count(key wire.Key) {
	if len(s) < counters || s[key] > 0 {
		s[key]++
		return
	}
	for key, n := range s {
		if s[key] = n - 1; n == 1 {
			delete(s, key)
		}
	}
}

// Take returns the hottest keys and tags in requests a second, once in each window.
func (s *Sampler) Take(now time.Duration) (keys, tags []wire.KeyFigure) {
	elapsed := now - s.began
	if elapsed < window {
		return nil, nil
	}
	keys, tags = s.keys.greatest(1<<sampleBits, elapsed), s.tags.greatest(1<<sampleBits, elapsed)
	s.keys, s.tags, s.began = nil, nil, now
	return keys, tags
}

// greatest returns rates for a second, where one sample stands for so much.
func (s summary) greatest(each int64, elapsed time.Duration) []wire.KeyFigure {
	hot := slices.DeleteFunc(list(s), func(k wire.KeyFigure) bool { return k.Figure < leastSamples })
	for i := range hot {
		hot[i].Figure = int64(float64(hot[i].Figure*each) / elapsed.Seconds())
	}
	return Greatest(hot, Listed)
}
