package backup

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/snapshot"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// The command gives a node one task on each connection. The node asks questions, one at a time, and ends with an outcome.
// Each message is CBOR behind its length. An empty one says that its sender is alive.
const (
	taskVersion = 1
	// maxMessageBytes has room for all that a shard may have prepared.
	maxMessageBytes = 1 << 28
	heartbeat       = time.Second
	// A line that has been silent for longestSilence is given up.
	longestSilence = 10 * time.Second
)

// task is one shard's worth of work for a node. It has one of Reach, Copy and Part.
type task struct {
	Version int
	Cluster cluster.ID
	Place   placeAddress
	// Patience is Options.Patience, and so on.
	Patience    time.Duration
	Incremental bool
	// Hasty work does not wait for what the node can spare.
	Hasty bool
	// Rationed has the node ask the command for all that it moves to or from the place.
	Rationed bool `cbor:",omitempty"`

	// Reach only tries the place.
	Reach *reachOrder
	Copy  *copyOrder
	// Part is verified, and with Load also restored.
	Part *part
	Load *loadOrder
}

type reachOrder struct {
	Name  string
	Write bool
}

type copyOrder struct {
	moment
	filing
	Run string
}

// outcome is what a task has done.
type outcome struct {
	File  ShardFile
	Tally command.Tally
}

// message has one of its fields. Any answer may have a Failure instead.
type message struct {
	Task *task `cbor:",omitempty"`
	// Sign is answered with the same, signed.
	Sign *signing `cbor:",omitempty"`
	// State is that of a copy, and is answered with the transactions to commit in it.
	State     []byte       `cbor:",omitempty"`
	Committed []wire.TxnID `cbor:",omitempty"`
	// Ration is some bytes, and is answered when they may move.
	Ration int `cbor:",omitempty"`
	// Refused tells of a key that the cluster would not take.
	Refused *failure `cbor:",omitempty"`
	Outcome *outcome `cbor:",omitempty"`
	Failure *failure `cbor:",omitempty"`
}

// causes are the errors that keep their meaning on a line. Their positions are part of the protocol.
var causes = []error{errNotKept, ErrDamaged, ErrCannotResume, snapshot.ErrBusy, snapshot.ErrRefused, errPassing, errRebuilt, errLapsed}

// failure is an error from the other end.
type failure struct {
	Text []byte
	// Cause is a position in causes, or -1.
	Cause int
}

func failureOf(err error) *failure {
	if err == nil {
		return nil
	}
	return &failure{[]byte(err.Error()), slices.IndexFunc(causes, func(cause error) bool { return errors.Is(err, cause) })}
}

func (f *failure) Error() string { return string(f.Text) }

func (f *failure) Is(target error) bool {
	return f.Cause >= 0 && f.Cause < len(causes) && errors.Is(causes[f.Cause], target)
}

// line is either end of a task's connection.
type line struct {
	conn net.Conn
	// ctx ends with the connection.
	ctx      context.Context
	hangUp   context.CancelCauseFunc
	arrivals chan *message
	writing  sync.Mutex
	// asking keeps questions apart, since an upload is read on a goroutine of its own.
	asking sync.Mutex
}

func newLine(ctx context.Context, conn net.Conn) *line {
	l := &line{conn: conn, arrivals: make(chan *message)}
	l.ctx, l.hangUp = context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { _ = conn.Close() })
	go func() { l.hangUp(fmt.Errorf("the connection broke: %w", l.listen())) }()
	go func() {
		for beat := time.Tick(heartbeat); ; {
			select {
			case <-beat:
				_ = l.write(nil) // a broken connection fails the reads too
			case <-l.ctx.Done():
				return
			}
		}
	}()
	return l
}

func (l *line) close() { l.hangUp(nil) }

func (l *line) listen() error {
	for r := bufio.NewReader(watchedConn{l.conn, longestSilence}); ; {
		size, err := binary.ReadUvarint(r)
		switch {
		case err != nil:
			return err
		case size > maxMessageBytes:
			return codec.ErrMalformed
		case size == 0:
			continue
		}
		body, m := make([]byte, size), &message{}
		if _, err := io.ReadFull(r, body); err != nil {
			return err
		}
		if err := codec.Unmarshal(body, m); err != nil {
			return err
		}
		select {
		case l.arrivals <- m:
		case <-l.ctx.Done():
			return l.ctx.Err()
		}
	}
}

func (l *line) write(body []byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	_, err := l.conn.Write(codec.AppendBytes(nil, body))
	return err
}

func (l *line) send(m message) error { return l.write(codec.Marshal(&m)) }

// receive returns a message's Failure as an error.
func (l *line) receive() (*message, error) {
	select {
	case m := <-l.arrivals:
		if m.Failure != nil {
			return nil, m.Failure
		}
		return m, nil
	case <-l.ctx.Done():
		return nil, context.Cause(l.ctx)
	}
}

func (l *line) ask(m message) (*message, error) {
	l.asking.Lock()
	defer l.asking.Unlock()
	if err := l.send(m); err != nil {
		return nil, err
	}
	return l.receive()
}

// askRation is a paceFunc.
func (l *line) askRation(_ context.Context, bytes int) error {
	_, err := l.ask(message{Ration: bytes})
	return err
}
