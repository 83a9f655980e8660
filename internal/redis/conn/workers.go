package conn

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Celery and RQ wait for a reply for minutes or more, but exit at any error, and lose the job in hand. So their writes wait as lone reads do.
// Each gets a token of the gateway's own, so that it applies once even if a try has ended as UNKNOWN.
// Other clients' writes must not wait: many time out, and then send them again.

const (
	// A write that may have applied is tried for doubtfulFor after it was sent, which is well within its token's life.
	workerTokenLife, doubtfulFor = 2 * time.Minute, time.Minute
	// workerWriteBytes bounds a write that gets a token, which must not take it past a limit.
	workerWriteBytes = 1 << 20
)

// workerNames start the keys and channels by which those libraries are known. Their connections say only that they are redis-py's.
var workerNames = []string{"rq:", "_kombu.", "unacked_index", "unacked_mutex", "celery-task"}

// workerMarks are within others: Celery's queues of lower priority, and its events.
var workerMarks = []string{"\x06\x16", ".celeryev/"}

func isWorkersName(name []byte) bool {
	return slices.ContainsFunc(workerNames, func(start string) bool { return bytes.HasPrefix(name, []byte(start)) }) ||
		slices.ContainsFunc(workerMarks, func(mark string) bool { return bytes.Contains(name, []byte(mark)) })
}

// recognize notes if a command shows that the connection is such a library's.
func (c *session) recognize(spec *command.Spec, args command.Args) {
	if c.worker || !strings.HasPrefix(c.pipe.labels.Load().library, "redis-py") {
		return
	}
	names, step := spec.KeysIn(args)
	if spec.Keys.Channel {
		names = args[1:2]
	}
	for i := 0; i < len(names) && !c.worker; i += step {
		c.worker = isWorkersName(names[i])
	}
}

// insure returns the words of an op, with a token if it is a worker's write that can have one.
func (c *session) insure(o *op, args command.Args) command.Args {
	s := c.shared
	if !c.worker || !o.write || c.impatient || s.longestWait != Never || s.Backend.Format() < cluster.Format6 || command.EncodedLen(args) > workerWriteBytes {
		return args
	}
	once := command.Args{[]byte("once"), fmt.Appendf(nil, "%x:%x", s.Session, s.tokens.Add(1)), []byte("px"), strconv.AppendInt(nil, workerTokenLife.Milliseconds(), 10)}
	insured, addsReply := command.WithToken(args, once)
	if insured == nil {
		return args
	}
	o.patient, o.hidesToken = true, addsReply
	return insured
}

// doubt is the first UNKNOWN of a write that is tried again, and when that try was sent. No later refusal takes it back.
type doubt struct {
	failure error
	sentAt  time.Duration
}

func (o *op) noteDoubt(err error, sentAt time.Duration) {
	if o.write && o.patient && o.doubt == nil && errors.Is(err, router.ErrUnknown) {
		o.doubt = &doubt{err, sentAt}
	}
}
