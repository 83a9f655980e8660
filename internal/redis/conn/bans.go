package conn

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A client sends the commands of a pipeline before it knows how the earlier ones went. So when a write fails, the connection's
// later writes on its tags are refused, up to the first input that the client can have sent after reading the failure,
// and that follows a rest: see flow.go.

const (
	// maxBannedTags bounds the tags that a connection keeps apart. Beyond it, a ban is on their whole shards.
	maxBannedTags = 4 * window
	// calmWait is how long the reply to a failed write waits for a blind connection to become calm, and restWait for its client to rest.
	calmWait, restWait = 50 * time.Millisecond, 2 * restTime
	// Keys of a ban that are no tags: one for input that is too old, one for a pipeline that is sent again, and from firstShardKey on one for each shard.
	staleKey, resentKey, firstShardKey = anyTag + 1, anyTag + 2, anyTag + 3
)

// ban is a failure that the client may not have seen yet.
type ban struct {
	keys []uint64
	// until is the place in the input where it ends, once it is sealed.
	until uint64
}

// bans are a connection's.
type bans struct {
	// owners never changes, so that no split takes a tag out of its ban.
	owners *cluster.Map
	counts map[uint64]int // by key
	// A ban is due while its reply is in the output, reported once the writer has taken that, and then sealed.
	due, reported []*ban
	sealed        deque.Deque[*ban]
	// dueSince is from when the output has waited for the end of a pipeline, or zero.
	dueSince time.Duration
	// spreading means that a write has failed, and those queued behind it have yet to.
	spreading bool
}

func (bs *bans) open(keys []uint64) *ban {
	if bs.counts == nil {
		bs.counts = map[uint64]int{}
	}
	for _, key := range keys {
		bs.counts[key]++
	}
	return &ban{keys: keys}
}

// sealReported is for when all that the client has sent so far has arrived.
func (bs *bans) sealReported(host Host) {
	if len(bs.reported) == 0 {
		return
	}
	received := host.Traffic().Received
	for _, b := range bs.reported {
		b.until = received
		bs.sealed.PushBack(b)
	}
	bs.reported = nil
}

// expire ends the bans that do not reach a place in the input.
func (bs *bans) expire(at uint64) {
	for bs.sealed.Len() > 0 && bs.sealed.Front().until <= at {
		for _, key := range bs.sealed.PopFront().keys {
			if bs.counts[key]--; bs.counts[key] == 0 {
				delete(bs.counts, key)
			}
		}
	}
}

func (bs *bans) shardKey(tag uint64) uint64 {
	return firstShardKey + uint64(bs.owners.ShardOf(tag))
}

func (bs *bans) covers(tag uint64) bool {
	return tag == anyTag || bs.counts[anyTag]+bs.counts[tag]+bs.counts[bs.shardKey(tag)] > 0
}

// refusal returns why a command at a place in the input may not write its tags, or nil.
func (bs *bans) refusal(at uint64, o *op) error {
	switch bs.expire(at); {
	case len(bs.counts) == 0:
	case bs.counts[resentKey] > 0:
		return errResent
	case bs.counts[staleKey] > 0 && !o.patient:
		return errStale
	case bs.covers(o.hash) || slices.ContainsFunc(o.others, bs.covers):
		return errBehind
	}
	return nil
}

// refuse answers a command with the gateway's own error, and if it is a write, bans its tags.
func (p *pipeline) refuse(o *op, err error) {
	if o.closes = p.retries.closesFor(o); o.job != nil { // which its session reports
		o.job.err = err
		p.answer(o, []byte{})
		return
	} else if o.recorded {
		p.answer(o, p.shared.failure(readFailure(err)))
		return
	} else if o.doubt != nil {
		err = o.doubt.failure
	}
	if p.answer(o, p.shared.failure(err)); o.write && !errors.Is(err, errLeft) {
		p.bans.add(o, err)
	}
}

// add bans the tags of a write that has failed.
func (bs *bans) add(o *op, err error) {
	keys := append([]uint64{o.hash}, o.others...)
	if coded, _ := err.(resp.Error); coded == errBehind { //nolint:errorlint // never wrapped
		// These lengthen no ban, or a client that always has a write under way would never be served again.
		keys = slices.DeleteFunc(keys, bs.covers)
	} else if (coded == errResent && bs.counts[resentKey] > 0) || (coded == errStale && bs.counts[staleKey] > 0) {
		keys = nil
	}
	if len(bs.counts)+len(keys) > maxBannedTags && o.hash != anyTag {
		for i, tag := range keys {
			keys[i] = bs.shardKey(tag)
		}
	}
	if o.failed, bs.spreading = true, true; len(keys) > 0 {
		slices.Sort(keys)
		o.ban = bs.open(slices.Clone(slices.Compact(keys)))
	}
}

// spreadBans refuses the writes that are queued behind failed ones on their tags.
func (p *pipeline) spreadBans() {
	if !p.bans.spreading {
		return
	}
	failed := map[uint64]bool{}
	for o := range p.ops.Iter() {
		tags := append([]uint64{o.hash}, o.others...)
		// A refusal can wait its turn for longer than its ban lasts. To refuse behind it then would begin the ban anew.
		behind := slices.ContainsFunc(tags, func(tag uint64) bool { return (failed[anyTag] || failed[tag]) && p.bans.covers(tag) })
		switch {
		case !behind || !o.write || o.recorded || !o.isQueued():
		case o.mayInquire():
			o.doubt.behind = true
			p.retries.inquire(o)
		default:
			p.refuse(o, errBehind)
		}
		for _, tag := range tags {
			failed[tag] = failed[tag] || o.failed
		}
	}
	p.bans.spreading = false
}

// addStale refuses the writes that have waited in the socket for longer than their hold.
func (bs *bans) addStale() {
	bs.due = append(bs.due, bs.open([]uint64{staleKey}))
}

// addResent refuses the writes of a pipeline that is sent again.
func (bs *bans) addResent() {
	bs.due = append(bs.due, bs.open([]uint64{resentKey}))
}

// awaitsRest reports whether the output, which has the reply to a failed write, should wait on for the end of its pipeline. A blind
// connection's may go on in the client's kernel. A client that waits for this reply must not get it before that, or its retry would be refused.
func (p *pipeline) awaitsRest() bool {
	if len(p.bans.due) == 0 || p.hungUp {
		return false
	}
	p.bans.dueSince = cmp.Or(p.bans.dueSince, p.now)
	restsAt, waited := p.in.flow.restsAt, p.now-p.bans.dueSince
	if p.in.bytes >= bulkBytes { // which the reader has yet to come to
		restsAt = p.in.chunks.Back().At + restTime
	} else if p.in.flow.restedAt > p.bans.dueSince {
		restsAt = 0
	}
	return (p.now < restsAt && waited < restWait) || (p.sight.blind.Load() && waited < calmWait)
}

// reportBans is for just before the output is written. A blind connection's bans last until it is calm.
func (p *pipeline) reportBans() {
	if p.bans.reported, p.bans.due, p.bans.dueSince = append(p.bans.reported, p.bans.due...), nil, 0; !p.sight.blind.Load() {
		p.bans.sealReported(p.host)
	}
}
