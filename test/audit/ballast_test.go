package audit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const loaders, loadBatch = 64, 32

// filler makes values that do not compress.
var filler = sync.OnceValue(func() string { return string(noise(1 << 24)) })

// slot is what the only writer of a key knows of it. Version 0 is an absent key.
type slot struct {
	saved  int
	doubts []int // writes that may apply, at any time
}

func (s *slot) wrote(version int, r reply) {
	switch {
	case r.ok():
		s.saved = version
	case !r.is("NOTAPPLIED"):
		s.doubts = append(s.doubts, version)
	}
}

// saw reports whether a read may return the value.
func (s *slot) saw(name, value string, size int) bool {
	if value == content(name, s.saved, size) {
		return true
	}
	i := slices.IndexFunc(s.doubts, func(version int) bool { return value == content(name, version, size) })
	if i >= 0 {
		s.saved = s.doubts[i]
		s.doubts = slices.Delete(s.doubts, i, i+1)
	}
	return i >= 0
}

func content(name string, version, size int) string {
	if version == 0 {
		return absent
	}
	head := name + "=" + strconv.Itoa(version) + ";"
	return head + filler()[version%(len(filler())-size):][:size-len(head)]
}

// ballast writes values flat out. That is too much to record, so each key has
// one writer, which judges every answer as it comes.
type ballast struct {
	c     *cluster
	slots []slot
	size  int          // of each value
	rest  atomic.Int64 // how long each loader waits between batches
	stop  func()

	versions, saved, failed atomic.Int64

	mu    sync.Mutex
	wrong map[int]string // the first finding on each tag
}

func (c *cluster) startBallast(keys int) *ballast { return c.startBallastOf(keys, 1024) }

// startBallastOf returns once it has sent every key. It then goes on overwriting and deleting them.
func (c *cluster) startBallastOf(keys, size int) *ballast {
	share := keys / loaders / loadBatch * loadBatch
	b := &ballast{c: c, size: size, slots: make([]slot, share*loaders), wrong: map[int]string{}}
	var filling, running sync.WaitGroup
	var stopped atomic.Bool
	filling.Add(loaders)
	began := time.Now()
	for i := range loaders {
		running.Go(func() {
			for at := 0; at < share; at += loadBatch {
				b.exchange(i*share+at, false, true)
			}
			filling.Done()
			for last := time.Now(); !stopped.Load(); {
				if time.Since(last) < time.Duration(b.rest.Load()) {
					time.Sleep(time.Millisecond + below(20*time.Millisecond))
					continue
				}
				last = time.Now()
				// A blind write hides the loss of the one before, so half of the loaders read first.
				b.exchange(i*share+random.IntN(share-loadBatch+1), i%2 == 0, true)
			}
		})
	}
	b.stop = func() { stopped.Store(true); running.Wait() }
	c.t.Cleanup(b.stop)
	filling.Wait()
	c.t.Logf("%5.1fs loaded %d keys in %v", c.now().Seconds(), len(b.slots), time.Since(began))
	c.ballast = b
	return b
}

// commands names the nth key, and says how to read, write and delete it. One in four is a field of a hash.
// Tables share the prefixes of keys and cut their indexes' bounds short, so one name in seven differs only after 200 bytes.
func commands(n int) (name string, get, set, del []string) {
	stem := "ballast"
	if n%7 == 0 {
		stem += strings.Repeat("-", 200)
	}
	name = key(n%tags, stem+strconv.Itoa(n))
	if n/tags%4 != 0 {
		return name, cmd("GET", name), cmd("SET", name), cmd("DEL", name)
	}
	hash := key(n%tags, "hash"+strconv.Itoa(n/tags/64))
	return name, cmd("HGET", hash, name), cmd("HSET", hash, name), cmd("HDEL", hash, name)
}

// exchange reads a batch of keys, writes it, or both in one pipeline. It reports whether all succeeded.
func (b *ballast) exchange(first int, read, write bool) (ok bool) {
	var requests [][]string
	var judges []func(reply)
	for n := first; n < first+loadBatch; n++ {
		name, get, set, del := commands(n)
		s := &b.slots[n]
		if read {
			requests, judges = append(requests, get), append(judges, func(r reply) {
				if r.ok() && !s.saw(name, r.value(), b.size) || r.is("UNKNOWN") {
					b.find(n, "%s is %.40q, not %+v", name, r.value(), *s)
				}
			})
		}
		if write {
			version, request := 0, del
			if s.saved == 0 || random.IntN(16) > 0 {
				version = int(b.versions.Add(1))
				request = slices.Concat(set, cmd(content(name, version, b.size)))
			}
			requests, judges = append(requests, request), append(judges, func(r reply) {
				if s.wrote(version, r); r.ok() {
					b.saved.Add(1)
				}
			})
		}
	}
	b.c.with(func(conn *conn) {
		ok = true
		for i, r := range conn.pipeline(requests...) {
			if judges[i](r); !r.ok() {
				ok = false
				b.failed.Add(1)
			}
			if r.kind == '-' && !r.is("NOTAPPLIED") && !r.is("UNKNOWN") {
				b.c.t.Errorf("undocumented error for %.60q: %s", requests[i], r.text)
			}
		}
	})
	if !ok {
		time.Sleep(100 * time.Millisecond)
	}
	return ok
}

func (b *ballast) find(n int, format string, args ...any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.wrong[n%tags] == "" {
		b.wrong[n%tags] = fmt.Sprintf("wrong value at %v: ", b.c.now()) + fmt.Sprintf(format, args...)
	}
}

// readBack stops the load, reads every key and returns what was ever wrong.
func (b *ballast) readBack(mayLose map[int]bool) (found findings) {
	b.stop()
	b.c.t.Logf("%5.1fs ballast: %d writes saved, %d requests failed", b.c.now().Seconds(), b.saved.Load(), b.failed.Load())
	deadline := time.Now().Add(2 * time.Minute)
	var unread atomic.Int64
	each(len(b.slots)/loadBatch, func(i int) {
		for !b.exchange(i*loadBatch, true, false) {
			if time.Now().After(deadline) {
				unread.Add(1)
				return
			}
		}
	})
	if unread.Load() > 0 || b.saved.Load() < int64(len(b.slots)) {
		found = append(found, fmt.Sprint("unfinished, too few writes or batches never read back: ", unread.Load()))
	}
	for tag, finding := range b.wrong {
		if !mayLose[tag] {
			found = append(found, finding)
		}
	}
	return found
}
