package conn

import (
	"sync/atomic"
	"time"
)

// uses remembers which connection last had a command on a tag, and when. It may report a use that was another tag's, but misses none.
// It is safe for concurrent use.
//
// A tag belongs to one bucket, which is a cache line. A new tag takes the place of the bucket's oldest use.
// So a use since some time is either there, or all the bucket's uses are since that time.
type uses [1 << bucketBits][8]atomic.Uint64

// use is, from the top, the low bits of the monotonic clock's milliseconds, more bits of the tag, and bits that stand for a connection. Zero is none.
type use uint64

const (
	bucketBits, markBits, userBits, timeBits = 15, 16, 24, 24

	// severalUsers stands for more than one connection.
	severalUsers = 1<<userBits - 1
	// Those times wrap after hours. A use counts as up to mostAhead later than a reading of the clock, and otherwise as earlier.
	mostAhead, longestRecall = 10 * time.Second, time.Hour
)

func userOf(connection int64) uint64 { return 1 + uint64(connection)%(severalUsers-1) }

func markOf(tag uint64) uint64 { return tag >> bucketBits % (1 << markBits) }

func newUse(tag, user uint64, at time.Duration) use {
	return use(uint64(at.Milliseconds())<<(markBits+userBits) | markOf(tag)<<userBits | user)
}

func (u use) isOf(tag uint64) bool { return u != 0 && uint64(u)>>userBits%(1<<markBits) == markOf(tag) }

// at returns the last instant of its millisecond, which is far in the past for no use.
func (u use) at(now time.Duration) time.Duration {
	if u == 0 {
		return -Never
	}
	latest := (now + mostAhead).Milliseconds()
	age := (uint64(latest) - uint64(u)>>(markBits+userBits)) % (1 << timeBits)
	return time.Duration(latest-int64(age)+1)*time.Millisecond - 1
}

func (u use) isOthers(connection int64, now, since time.Duration) bool {
	return uint64(u)&severalUsers != userOf(connection) && u.at(now) >= since
}

// note takes in a use. It keeps the fact of any other connection's since some time, unless that is zero.
func (us *uses) note(tag uint64, connection int64, now, since time.Duration) {
	for {
		place, old := us.placeFor(tag, now)
		user := userOf(connection)
		if since != 0 && old.isOf(tag) && old.isOthers(connection, now, since) {
			user = severalUsers
		}
		next := newUse(tag, user, max(now, old.at(now)))
		if next == old || place.CompareAndSwap(uint64(old), uint64(next)) {
			return
		}
	}
}

// placeFor returns the place of a tag's use, or else that of the oldest in its bucket.
func (us *uses) placeFor(tag uint64, now time.Duration) (place *atomic.Uint64, there use) {
	bucket := &us[tag%uint64(len(us))]
	oldest := Never
	for i := range bucket {
		u := use(bucket[i].Load())
		if u.isOf(tag) {
			return &bucket[i], u
		}
		if at := u.at(now); at < oldest {
			place, there, oldest = &bucket[i], u, at
		}
	}
	return place, there
}

// byOthers reports whether another connection may have used a tag since some time.
func (us *uses) byOthers(tag uint64, connection int64, now, since time.Duration) bool {
	bucket := &us[tag%uint64(len(us))]
	for i := range bucket {
		u := use(bucket[i].Load())
		if u.isOf(tag) && u.isOthers(connection, now, since) {
			return true
		}
	}
	// This comes second, since the tag's use may lose its place during the search.
	for i := range bucket {
		if use(bucket[i].Load()).at(now) < since {
			return now-since > longestRecall
		}
	}
	return true
}
