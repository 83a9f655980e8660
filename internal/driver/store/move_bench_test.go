package store

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// BenchmarkMove sends a shard over TLS at full speed, installs it and drops it, and does
// the same with a plain file. Both ends are in this process.
func BenchmarkMove(b *testing.B) {
	server := httptest.NewTLSServer(nil) // for its certificate
	defer server.Close()
	for _, shard := range []struct{ rows, valueBytes int }{{250, 1040}, {38_000, 1040}, {500_000, 50}} {
		from, to, span := openReal(b), openReal(b), testMap.Span(0)
		from.do(func(done func()) {
			from.Install(0, span, nil, stage(from, 0, shard.rows, noise(shard.valueBytes)), done)
		})
		stored := from.view.versions[0]
		size := stored.tables.Size()
		measure := func(name string, send func(io.Writer) error, receive func(io.Reader)) {
			b.Run(fmt.Sprintf("%s/%dKB", name, size/1000), func(b *testing.B) {
				out, in := securePipe(b, server.TLS)
				began := processorTime()
				for b.Loop() {
					sent := make(chan error)
					go func() { sent <- out.sendOne(send) }()
					receive(in.next())
					must(b, <-sent)
				}
				b.ReportMetric((processorTime()-began).Seconds()*1e3/float64(b.N), "cpu-ms/op")
			})
		}
		move := func(name string, only ...rows.Span) {
			measure(name, func(w io.Writer) error {
				out := NewOutgoing(from.Snapshot(span), nil, stored.rowBytes, nil).Only(only, false)
				return errors.Join(out.Send(w, table.Newest), out.Close())
			}, func(r io.Reader) {
				staged := to.Stage()
				state := must2(staged.Receive(r))
				to.do(func(done func()) { to.Install(0, span, state, staged, done) })
				to.do(func(done func()) { to.Drop(0, span, done) })
			})
		}
		move("tables")
		move("rows", span) // as a half goes until it is merged
		path := filepath.Join(b.TempDir(), "copy")
		measure("file", func(w io.Writer) error {
			_, err := io.Copy(w, io.NewSectionReader(fileOf(stored.tables[0]), 0, size))
			return err
		}, func(r io.Reader) {
			f := must2(os.Create(path))
			must2(io.CopyBuffer(struct{ io.Writer }{f}, r, make([]byte, 64<<10)))
			must(b, errors.Join(f.Sync(), f.Close(), os.Remove(path)))
		})
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// pipeEnd carries one stream after another, in HTTP's chunks.
type pipeEnd struct{ *bufio.ReadWriter }

func (p pipeEnd) sendOne(send func(io.Writer) error) error {
	chunks := httputil.NewChunkedWriter(p)
	buffer := bufio.NewWriterSize(chunks, 128<<10)
	return errors.Join(send(buffer), buffer.Flush(), chunks.Close(), p.Flush())
}

func (p pipeEnd) next() io.Reader { return httputil.NewChunkedReader(p.Reader) }

func securePipe(b *testing.B, config *tls.Config) (out, in pipeEnd) {
	listener := must2(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	end := func(c net.Conn) pipeEnd {
		b.Cleanup(func() { c.Close() })
		return pipeEnd{bufio.NewReadWriter(bufio.NewReader(c), bufio.NewWriter(c))}
	}
	out = end(tls.Client(must2(net.Dial("tcp", listener.Addr().String())), &tls.Config{InsecureSkipVerify: true}))
	return out, end(tls.Server(must2(listener.Accept()), config))
}
