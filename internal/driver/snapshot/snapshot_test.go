package snapshot

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
	"github.com/spotkv/spotkv/internal/core/scheduler"
	"github.com/spotkv/spotkv/internal/driver/table"
)

const urgent = wire.UrgentRepair

// source is a shard of rows of 1 KiB.
type source struct {
	count   int
	closing error
}

var allRows = func() (rows [256][]byte) {
	for i := range rows {
		rows[i] = bytes.Repeat([]byte{byte(i)}, 1024)
	}
	return rows
}()

func row(i int) []byte { return allRows[byte(i)] }

func (s source) Send(w io.Writer, _ table.Format) (err error) {
	for i := 0; i < s.count && err == nil; i++ {
		_, err = w.Write(row(i))
	}
	return err
}

func (s source) Close() error { return s.closing }

type sink struct {
	rows     int
	finished bool
}

func (t *sink) Receive(r io.Reader) ([]byte, error) {
	for got := bytes.Clone(row(0)); ; t.rows++ {
		switch _, err := io.ReadFull(r, got); {
		case errors.Is(err, io.EOF):
			t.finished = true
			return []byte("state"), nil
		case err != nil:
			return nil, err
		case !bytes.Equal(got, row(t.rows)):
			return nil, errors.New("wrong value")
		}
	}
}

func (t *sink) Discard() {}

func (*sink) Format() table.Format { return table.Newest }

// options serves shards that have as many rows as their number.
func options(linkRate int64) Options {
	none := func() int64 { return 0 }
	return Options{
		LinkRate: linkRate, Received: none, Sent: none,
		Post:  func(f func()) { f() },
		Stage: func(*wire.SnapshotRequest) Staged { return &sink{} },
		Open:  func(r wire.SnapshotRequest) (Source, error) { return source{count: int(r.Shard)}, nil },
	}
}

// rig joins a receiver to senders by pipes, for use on synctest's clock.
type rig struct {
	receiver *Service
	senders  map[string]*Service
	dials    atomic.Int64
	wrap     func(net.Conn) net.Conn // the sender's end
}

func newRig(t *testing.T, receiver Options, senders ...Options) *rig {
	r := &rig{senders: map[string]*Service{}, wrap: func(c net.Conn) net.Conn { return c }}
	for i, o := range senders {
		r.senders[fmt.Sprint(i)] = New(o)
	}
	receiver.Dial = func(_ context.Context, addr string) (net.Conn, error) {
		r.dials.Add(1)
		near, far := net.Pipe()
		go r.senders[addr].Serve(r.wrap(far))
		return near, nil
	}
	r.receiver = New(receiver)
	r.receiver.Steer(1 << 30)
	t.Cleanup(func() {
		r.receiver.Close()
		for _, s := range r.senders {
			s.Close()
		}
	})
	return r
}

type outcome struct {
	err  error
	took time.Duration
}

func fetch(s *Service, source cluster.Machine, count int, class wire.Class) (<-chan outcome, node.Transfer) {
	result, began := make(chan outcome, 1), time.Now()
	return result, s.Fetch(source, wire.SnapshotRequest{Shard: cluster.ShardID(count), Class: class}, func(c node.Fetched, err error) {
		if err == nil && (string(c.State) != "state" || *c.Rows.(*sink) != sink{count, true}) {
			err = fmt.Errorf("wrong copy: %q, %+v", c.State, c.Rows)
		}
		result <- outcome{err, time.Since(began)}
	})
}

func (r *rig) start(sender, count int, class wire.Class) <-chan outcome {
	result, _ := fetch(r.receiver, cluster.Machine{Addr: fmt.Sprint(sender)}, count, class)
	return result
}

func took(t *testing.T, result <-chan outcome) time.Duration {
	t.Helper()
	o := <-result
	if o.err != nil {
		t.Fatal(o.err)
	}
	return o.took
}

func TestCopiesShareAConnectionUntilItBreaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, options(0), options(0))
		for _, count := range []int{0, 1, 500, 3} {
			took(t, r.start(0, count, wire.Repair))
		}
		r.senders["0"].Close()
		r.senders["0"] = New(options(0))
		if took(t, r.start(0, 9, wire.Repair)); r.dials.Load() != 2 {
			t.Fatalf("%d connections", r.dials.Load())
		}
	})
}

func TestRates(t *testing.T) {
	const link, linkShare, count = 2 << 20, 0.91, 2048 // a second of the link
	for name, c := range map[string]struct {
		in, out, foreground int64
		senders             int
		class               wire.Class
		share               float64
	}{
		"four senders, one receiver": {in: link, out: link, senders: 4, class: urgent, share: linkShare},
		"a slow sender":              {in: 10 * link, out: link, senders: 1, class: urgent, share: linkShare},
		"routine":                    {in: link, out: link, senders: 2, class: wire.RoutineMove, share: linkShare / 2},
		"requests take their part":   {in: link, out: link, foreground: link / 2, senders: 4, class: urgent, share: linkShare - 0.5},
	} {
		synctest.Test(t, func(t *testing.T) {
			in, began := options(c.in), time.Now()
			in.Received = func() int64 { return int64(time.Since(began).Seconds() * float64(c.foreground)) }
			r := newRig(t, in, options(c.out), options(c.out), options(c.out), options(c.out))
			var results []<-chan outcome
			for i := range c.senders {
				results = append(results, r.start(i, count, c.class))
			}
			for _, result := range results {
				took(t, result)
			}
			if share := float64(c.senders) / time.Since(began).Seconds(); share > c.share*1.02 || share < c.share*0.9 {
				t.Errorf("%s: %.2f of the link, want %.2f", name, share, c.share)
			}
		})
	}
}

// The copy that yields waits longer than any timeout, and still arrives.
func TestUrgentCopyGoesFirst(t *testing.T) {
	for _, links := range [][2]int64{{1 << 18, 0}, {0, 1 << 18}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, options(links[0]), options(links[1]))
			slow := r.start(0, 3000, wire.Repair)
			time.Sleep(time.Second)
			if d := took(t, r.start(0, 3000, urgent)); d > 15*time.Second {
				t.Errorf("links %v: the urgent copy took %v, and would take 13 s alone", links, d)
			}
			took(t, slow)
		})
	}
}

func TestBusySenderStillTakesUrgentCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, options(0), options(1<<20))
		for range 3 {
			r.start(0, 5000, wire.Repair)
		}
		time.Sleep(time.Second)
		if o := <-r.start(0, 1, wire.Repair); !errors.Is(o.err, ErrBusy) {
			t.Errorf("one more: %v", o.err)
		}
		took(t, r.start(0, 1, urgent))
	})
}

// faulty changes what a sender writes, from its fifth message on.
type faulty struct {
	net.Conn
	writes int
	fault  func(net.Conn, []byte) []byte
}

func (f *faulty) Write(b []byte) (int, error) {
	if f.writes++; f.writes >= 5 && f.fault != nil {
		if b = f.fault(f.Conn, bytes.Clone(b)); b == nil {
			return 0, nil
		}
	}
	return f.Conn.Write(b)
}

func TestBadCopiesFail(t *testing.T) {
	for want, c := range map[string]struct {
		source source
		open   error
		fault  func(net.Conn, []byte) []byte
	}{
		"no such shard":  {open: errors.New("no such shard")},
		"bad block":      {source: source{closing: errors.New("bad block")}},
		"checksum":       {fault: func(_ net.Conn, b []byte) []byte { b[40] ^= 1; return b }},
		"sends version":  {fault: func(_ net.Conn, b []byte) []byte { b[0]++; return b }},
		"over the limit": {fault: func(_ net.Conn, b []byte) []byte { b[5] = 1; return b }},
		"timeout":        {fault: func(net.Conn, []byte) []byte { return nil }},
		"unexpected EOF": {fault: func(c net.Conn, b []byte) []byte { _ = c.Close(); return b }},
	} {
		synctest.Test(t, func(t *testing.T) {
			sender := options(0)
			c.source.count = 50
			sender.Open = func(wire.SnapshotRequest) (Source, error) { return c.source, c.open }
			r := newRig(t, options(0), sender)
			r.wrap = func(conn net.Conn) net.Conn { return &faulty{Conn: conn, fault: c.fault} }
			o := <-r.start(0, 50, wire.Repair)
			if o.err == nil || !strings.Contains(strings.Replace(o.err.Error(), "io: read/write on closed pipe", "unexpected EOF", 1), want) {
				t.Errorf("want %q, got %v", want, o.err)
			}
		})
	}
}

func TestCancelFreesTheSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, options(1<<20), options(0))
		for range 2 * scheduler.MaxSending {
			result, transfer := fetch(r.receiver, cluster.Machine{Addr: "0"}, 5000, wire.Repair)
			time.Sleep(50 * time.Millisecond)
			transfer.Cancel()
			if o := <-result; !errors.Is(o.err, context.Canceled) {
				t.Fatal(o.err)
			}
		}
	})
}

func FuzzMessage(f *testing.F) {
	f.Add(append([]byte{spoken.Newest, byte(kindData), 2}, make([]byte, headerBytes+3)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		c := conn{reader: bufio.NewReader(bytes.NewReader(input))}
		if m, err := c.parse(); err == nil && len(m.body) > len(input) {
			t.Fatal("a body longer than its message")
		}
	})
}

func TestRepairsKeepToThePaceWhateverTheLink(t *testing.T) {
	const pace, count = 32 << 20, 128 << 10 // four seconds at that pace
	for _, link := range []int64{0, 100 * pace} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, options(link), options(link))
			r.receiver.Steer(pace)
			if d := took(t, r.start(0, count, wire.Repair)); d < 3950*time.Millisecond || d > 4600*time.Millisecond {
				t.Errorf("link %d: the snapshot took %v, want 4 s", link, d)
			}
		})
	}
}

func TestSenderWithSlowReceiversTakesMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, options(1<<20), options(100<<20))
		for range 3 {
			r.start(0, 1000, wire.Repair)
		}
		time.Sleep(time.Second)
		took(t, r.start(0, 1, wire.Repair))
	})
}

func (*sink) Start() table.Start { return table.Start{} }
