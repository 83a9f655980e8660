package server

import (
	"bufio"
	"context"
	"net"
	"path/filepath"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/store"
	"github.com/spotkv/spotkv/internal/driver/table"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// A task is work that an operator's command has a node do beside its data, such as backing up a shard.

const (
	// taskMark is the first byte on a task's connection. That on a snapshot's is a small version number.
	taskMark = 'T'
	// firstByteWithin is how long a new connection may say nothing.
	firstByteWithin = 40 * time.Second
)

// Host is what a node lends to a task. It is safe for concurrent use.
type Host interface {
	// Addr is where the node is reached.
	Addr() string
	// Scratch is a directory for temporary files.
	Scratch() string
	// Open returns one of the node's replicas, which does not change until it is released.
	Open(wire.SnapshotRequest) (content table.Snapshot, release func(), err error)
	// LinkRate is cluster.Machine.LinkRate.
	LinkRate() int64
	// PaceLink waits until the node can spare its link for some bytes, and PaceDisk its disk.
	PaceLink(ctx context.Context, bytes int) error
	PaceDisk(ctx context.Context, bytes int)
}

// DialTask opens a connection that the node hands to its Config.Tasks.
func DialTask(ctx context.Context, network *transport.Transport, addr string) (net.Conn, error) {
	conn, err := network.DialBulk(ctx, addr)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write([]byte{taskMark}); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// serveBulk hands a connection to the snapshots or to the tasks.
func (l *life) serveBulk(raw net.Conn) {
	defer raw.Close()
	conn := peekedConn{raw, bufio.NewReaderSize(raw, 1)}
	_ = raw.SetReadDeadline(time.Now().Add(firstByteWithin)) // fails only once closed, as the read then does
	switch first, err := conn.reader.Peek(1); {
	case err != nil:
	case first[0] != taskMark:
		l.snapshots.Serve(conn)
	case l.server.config.Tasks != nil:
		_, _ = conn.reader.Discard(1)
		l.snapshots.Run(func(ctx context.Context) { l.server.config.Tasks(ctx, conn, host{l}) })
	}
}

type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c peekedConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

type host struct{ *life }

func (h host) Addr() string {
	if advertised := h.server.config.Node.Machine.Addr; advertised != "" {
		return advertised
	}
	return h.network.Addr().String()
}

func (h host) Scratch() string { return filepath.Join(h.server.config.Dir, spoolDir) }

func (h host) Open(request wire.SnapshotRequest) (table.Snapshot, func(), error) {
	source, err := h.openSnapshot(request)
	if err != nil {
		return table.Snapshot{}, nil, err
	}
	return source.(store.Outgoing).Content(), func() { _ = source.Close() }, nil // the reader sees its own failures
}

func (h host) LinkRate() int64 { return h.server.config.Node.Machine.LinkRate }

func (h host) PaceLink(ctx context.Context, bytes int) error {
	return h.snapshots.PaceBackup(ctx, bytes)
}

func (h host) PaceDisk(ctx context.Context, bytes int) { h.snapshots.PaceScrub(ctx, bytes) }
