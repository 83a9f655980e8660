package snapshot

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

var shaped = flag.Bool("shaped", false, "shape the loopback device, in a network namespace of its own: see journal/release-0.7/snapshots.md")

// BenchmarkShaped makes copies and small requests share one token bucket.
func BenchmarkShaped(b *testing.B) {
	const copiesAtOnce = 4 // as a node receives
	if interfaces, _ := net.Interfaces(); !*shaped || slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		b.Skip("needs -shaped and a fresh network namespace")
	}
	for _, c := range []struct {
		name                        string
		mbit, told, receivers, rows int
	}{
		{"20", 20, 20, 1, 100}, {"200", 200, 200, 1, 100}, {"200-1MB", 200, 200, 1, 1000}, {"1000", 1000, 1000, 1, 40000},
		{"20-untold", 20, 0, 1, 100}, {"200-untold", 200, 0, 1, 1000}, {"1000-untold", 1000, 0, 1, 40000},
		{"50-shared-by-8", 50, 50, 8, 100},
	} {
		b.Run(c.name, func(b *testing.B) {
			// Only what is sent from 127.0.0.2, the senders' side, passes the bucket.
			for _, line := range []string{
				"ip link set lo up mtu 1500", "tc qdisc add dev lo root handle 1: htb default 1",
				"tc class add dev lo parent 1: classid 1:2 htb rate 100gbit burst 1m cburst 1m",
				fmt.Sprintf("tc qdisc add dev lo parent 1:2 tbf rate %dmbit burst %d latency 100ms", c.mbit, max(16<<10, c.mbit*250)),
				"tc filter add dev lo parent 1: protocol ip u32 match ip src 127.0.0.2 flowid 1:2",
			} {
				if out, err := exec.Command(line[:2], strings.Fields(line)[1:]...).CombinedOutput(); err != nil {
					b.Fatalf("%s: %s", line, out)
				}
			}
			defer func() { _ = exec.Command("tc", "qdisc", "del", "dev", "lo", "root").Run() }()
			var copied atomic.Int64
			var senders []string
			o := options(int64(c.told) * 125_000)
			o.Stage = func(*wire.SnapshotRequest) Staged { return counting{&sink{}, &copied} }
			o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				return (&net.Dialer{}).DialContext(ctx, "tcp", addr)
			}
			for range copiesAtOnce * c.receivers {
				s := New(o)
				defer s.Close()
				senders = append(senders, listen(b, s.Serve))
			}
			for r := range c.receivers {
				s := New(o)
				defer s.Close()
				s.Steer(1 << 30)
				for _, addr := range senders[copiesAtOnce*r:][:copiesAtOnce] {
					go refetch(s, addr, c.rows)
				}
			}
			trips, elapsed := probe(b, 3*time.Second)
			b.ReportMetric(float64(copied.Load())*100/elapsed.Seconds()/float64(c.mbit*125_000), "%link")
			b.ReportMetric(trips[len(trips)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(trips[len(trips)*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}

type counting struct {
	Staged
	bytes *atomic.Int64
}

func (c counting) Receive(r io.Reader) ([]byte, error) {
	_, err := io.Copy(c, r)
	return nil, err
}

func (c counting) Write(b []byte) (int, error) {
	c.bytes.Add(int64(len(b)))
	return len(b), nil
}

func refetch(s *Service, addr string, count int) {
	for s.ctx.Err() == nil {
		request := wire.SnapshotRequest{Shard: cluster.ShardID(count), Class: wire.Repair}
		_, _ = s.Receive(s.ctx, cluster.Machine{Addr: addr}, request, s.options.Stage(&request))
	}
}

func listen(b *testing.B, serve func(net.Conn)) string {
	l, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go serve(c)
		}
	}()
	return l.Addr().String()
}

// probe returns the sorted round trips of small messages.
func probe(b *testing.B, length time.Duration) (trips []time.Duration, elapsed time.Duration) {
	began := time.Now()
	c, err := net.Dial("tcp", listen(b, func(c net.Conn) { _, _ = io.Copy(c, struct{ io.Reader }{c}) }))
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	for message := make([]byte, 100); time.Since(began) < length; time.Sleep(2 * time.Millisecond) {
		sent := time.Now()
		if _, err = c.Write(message); err == nil {
			_, err = io.ReadFull(c, message)
		}
		if err != nil {
			b.Fatal(err)
		}
		trips = append(trips, time.Since(sent))
	}
	slices.Sort(trips)
	return trips, time.Since(began)
}
