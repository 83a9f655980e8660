package follow

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// markBytes is the length of what ends a snapshot that is sent while it is made.
const markBytes = 40

// ErrNoPSYNC means that the source takes no replica.
var ErrNoPSYNC = errors.New("the source refuses PSYNC")

// replica follows a part as Redis's own replicas do. Links come and go, and append to a spool. A feeder empties that
// into the cluster, and lasts until the stream cannot be continued.
type replica struct {
	*tracker
	// spawn runs a feeder, and returns what stops it. Its failure ends the follow.
	spawn func(feed func(context.Context) error) (stop func())
	stop  func()
	// sink is the latest feeder's, and spool is nil before the first.
	sink  *sink
	spool *spool
	// received is the offset of the spool's end. No shard has any of the stream beyond both that and applied.
	received, applied int64
}

func newReplica(ctx context.Context, group *errgroup.Group, t *tracker, position uint64) *replica {
	p := t.part()
	position = max(position, p.Position)
	r := &replica{tracker: t, stop: func() {}, sink: t.newSink(position), received: p.Offset, applied: p.Offset + int64(position-p.Position)}
	r.spawn = func(feed func(context.Context) error) func() {
		ctx, cancel := context.WithCancel(ctx)
		ended := make(chan struct{})
		group.Go(func() error {
			defer close(ended)
			if err := feed(ctx); ctx.Err() == nil {
				return err
			}
			return nil
		})
		return func() { cancel(); <-ended }
	}
	return r
}

// follow is a method.
func (r *replica) follow(ctx context.Context, master *server) error {
	p, history, offset := r.part(), "?", int64(-1)
	if r.spool != nil || p.Copied {
		if master.continues(p.History, max(r.received, r.applied)) {
			history, offset = master.history, r.received+1
		} else {
			r.To.tellf("%s lacks writes that the cluster has, as after a failover or a restart. Its keys are copied again.", master.addr)
		}
	}
	mute, _ := master.mustMute() // a refusal has been allowed for
	reply, err := master.psync(history, offset)
	switch {
	case err != nil:
	case len(reply) == 3 && reply[0] == "FULLRESYNC":
		if offset >= 0 {
			r.To.tellf("%s no longer has the writes that were missed, so its keys are copied again. A larger repl-backlog-size avoids that.", master.addr)
		}
		err = r.copyAnew(ctx, master.conn, reply[1], number(reply[2]))
	case len(reply) == 2 && reply[0] == "CONTINUE" && reply[1] == history:
		r.To.tellf("Going on from offset %d of %s.", r.received, master.addr)
		err = r.goOn(ctx, history)
	default:
		err = master.broken(fmt.Errorf("PSYNC got the reply %.64q", reply))
	}
	if err != nil {
		return err
	}
	go master.keepAlive(ctx, mute)
	master.patient = true // the watch tells whether it is alive
	master.streamStart.Store(new(r.received + int64(master.in.Buffered()) - master.bytesRead.Load()))
	n, err := master.in.WriteTo(r.spool)
	r.received += n
	return err
}

// psync returns the words of the reply.
func (c *conn) psync(history string, offset int64) ([]string, error) {
	for _, words := range [][]string{{"REPLCONF", "capa", "eof", "capa", "psync2"}, {"REPLCONF", "version", valkeyVersion}} {
		if _, err := c.do(words...); errors.Is(err, errLink) { // Redis refuses the second
			return nil, err
		}
	}
	v, err := c.do("PSYNC", history, strconv.FormatInt(offset, 10))
	if err != nil && !errors.Is(err, errLink) {
		err = fmt.Errorf("%w: %w", ErrNoPSYNC, err)
	}
	return strings.Fields(string(v.Text)), err
}

// goOn saves the name of the stream before any shard gets what only that has.
func (r *replica) goOn(ctx context.Context, history string) error {
	p := r.update(func(p *Part) { p.History = history })
	if err := r.save(ctx); err != nil || r.spool != nil {
		return err
	}
	doubtful := r.sink.position
	return r.feed(func(context.Context) (Checkpoint, uint64, error) { return p.Checkpoint, doubtful, nil })
}

// copyAnew receives a snapshot, and starts a feeder that replaces the part's keys by it.
func (r *replica) copyAnew(ctx context.Context, master *conn, history string, offset int64) error {
	r.stop()
	r.spool, r.received, r.applied = nil, offset, offset
	if err := r.forget(ctx, history); err != nil {
		return err
	}
	file, err := newScratch()
	if err != nil {
		return err
	}
	size, err := receiveSnapshot(master.in, file)
	if err == nil {
		s := r.newSink(r.sink.position)
		r.sink = s
		err = r.feed(func(ctx context.Context) (Checkpoint, uint64, error) {
			defer file.discard()
			err := s.replace(ctx, ingest.Wiped{DB: command.Databases, Slots: slotSet(r.part().Slots)}, func() error {
				return s.loadSnapshot(ctx, io.NewSectionReader(file, 0, size), size, r.admit())
			})
			return Checkpoint{Offset: offset, Position: s.position}, 0, err
		})
	}
	if err != nil {
		file.discard()
	}
	return err
}

// feed starts a feeder on a new spool. Prepare returns where that begins, and the replayer's doubtful position.
func (r *replica) feed(prepare func(context.Context) (Checkpoint, uint64, error)) error {
	spool, err := newSpool(spoolBytes)
	if err != nil {
		return err
	}
	p := replayer{sink: r.sink, slots: slotSet(r.part().Slots)}
	r.spool, r.stop = spool, r.spawn(func(ctx context.Context) (err error) {
		context.AfterFunc(ctx, spool.close)
		if p.at, p.doubtful, err = prepare(ctx); err != nil {
			return err
		}
		defer func() { p.position = max(p.position, p.doubtful) }() // where the next copy begins
		r.reached(p.at)
		return p.replay(ctx, bufio.NewReaderSize(spool, 256<<10), spool.empty, func(at Checkpoint) {
			r.reached(at)
			_ = pause(ctx, roundPause)
		})
	})
	return nil
}

// receiveSnapshot writes one to a file, and returns its size. The file may be longer.
func receiveSnapshot(in *bufio.Reader, file io.Writer) (size int64, err error) {
	line, _, err := readLine(in)
	if err != nil {
		return 0, err
	}
	mark, marked := bytes.CutPrefix(bytes.Clone(line), []byte("$EOF:"))
	if size, ok := resp.ParseInt(line[1:]); ok && line[0] == '$' {
		return io.CopyN(file, in, size)
	} else if !marked || len(mark) != markBytes {
		return 0, fmt.Errorf("%w: in place of a snapshot it sent %.128q", errLink, line)
	}
	// The master sends nothing after the mark until it is acknowledged.
	buffer := make([]byte, markBytes+256<<10)
	for last, fresh := buffer[:markBytes], buffer[markBytes:]; !bytes.Equal(last, mark); {
		n, err := in.Read(fresh)
		if err == nil {
			_, err = file.Write(fresh[:n])
		}
		if err != nil {
			return 0, err
		}
		size += int64(n)
		copy(last, buffer[n:])
	}
	return size - markBytes, nil
}
