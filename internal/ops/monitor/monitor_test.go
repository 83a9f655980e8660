package monitor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const markup = `<img src=x onerror="document.title='run'">`

// wave is 2,000 machines in 12 pools, of which one with a quarter of them is being reclaimed.
func wave(deadline time.Time) *admin.Status {
	s := &admin.Status{
		Advice: []string{"run spotkv recover " + markup},
		Spec:   cluster.Spec{ID: 1, Shards: 200_000, Cells: 16}, Directory: "healthy", Copies: 5120,
		Shards:         wire.ShardCounts{Total: 200_000, Healthy: 118_000, Degraded: 82_000, BySafeCopies: [...]int{0, 0, 0, 312, 81_688, 118_000}, Standbys: 90_000},
		StandbyOutlook: admin.StandbyOutlook{StandbysOn: true, StandbysWanted: 187_500, StandbysNote: "in cell 3 " + markup},
	}
	for cell := range cluster.CellID(16) {
		s.Cells = append(s.Cells, admin.CellStatus{Cell: cell, Planner: 1})
	}
	for i := range 2000 {
		pool := 0
		if i >= 500 {
			pool = 1 + i%11
		}
		m := wire.MachineStatus{Replicas: 500, Standbys: 45, Leaders: 100, Bytes: 20e9, Room: 30e9, Load: 300, Machine: cluster.Machine{
			ID: cluster.NodeID(i + 1), Name: fmt.Sprint("node-", i), Addr: fmt.Sprintf("10.0.%d.%d:7000", i/250, i%250), Cell: cluster.CellID(i % 16),
			Pool: cluster.PoolID(fmt.Sprintf("%s.large/az%d", []string{"m6gd", "c6gd", "r6gd", "m5d"}[pool/3], 1+pool%3)), Zone: cluster.ZoneID(fmt.Sprint("az", 1+pool%3)),
		}}
		switch {
		case i < 60:
			m.Silent, m.Replicas, m.Standbys, m.Leaders, m.Bytes, m.Load = true, 0, 0, 0, 0, 0
		case i < 260:
			m.Deadline, m.Leaders, m.Load = cluster.Millis(deadline.UnixMilli()+int64(i-60)*400), 0, 0
		case i < 500:
			m.AtRisk = i%2 == 0
		case i%5 < 2:
			m.Replicas, m.Incoming = 508, 8
		}
		s.Machines = append(s.Machines, m)
	}
	s.Machines[60].Name = markup
	moment := wire.Moment{Reads: wire.Calls{Rate: 420_000, P99: .012}, Unknown: 3}
	s.Clients = &wire.Clients{Moments: []wire.Moment{{}, moment}, Gateways: 256, Notable: []wire.GatewayUsage{{Name: markup, Last: moment}}}
	s.HottestShards = []admin.HotShard{{Shard: 7, Leader: markup, Load: 9000}}
	s.HottestKeys, s.LargestKeys = []admin.Key{{Key: "sess:" + token, Shard: 7, Load: 8800}}, []admin.Key{{Key: token, Bytes: 5e6}}
	s.Machines[1999].Pool, s.Machines[1999].Zone = markup+"\xff", markup
	for shard := range cluster.ShardID(320) {
		s.Troubles = append(s.Troubles, wire.Trouble{Shard: shard * 97, State: "degraded", SafeCopies: 3, Why: "it is being copied to " + s.Machines[60+500*(shard%4)].Name})
	}
	return s
}

// site is a port whose cluster the test controls.
type site struct {
	url    string
	status atomic.Pointer[func() *admin.Status]
	asked  atomic.Int64
}

func serve(t *testing.T, password string, status func() *admin.Status) *site {
	s := &site{}
	s.status.Store(&status)
	server := httptest.NewServer(Handler(Process{
		Metrics: NewRegistry("v1"), Healthy: func() error { return nil }, Ready: func() error { return errors.New("not yet") },
		Status: func(context.Context) (*admin.Status, error) {
			if s.asked.Add(1); s.status.Load() == nil {
				return nil, errors.New("no answer from " + markup)
			}
			return (*s.status.Load())(), nil
		},
	}, Options{Passwords: credentials.Fixed(password), Sizing: admin.Sizing{Fill: 0.7, Ops: 3000}}))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *site) get(t *testing.T, path string, prepare func(*http.Request)) (int, string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.url+path, nil)
	if prepare != nil {
		prepare(request)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func waveNow() *admin.Status { return wave(time.Now()) }

func TestOnlyProbesNeedNoPassword(t *testing.T) {
	s := serve(t, "sesame", waveNow)
	for _, path := range []string{"/", "/status.js", "/status.json", "/metrics", "/metrics/cluster", "/debug/pprof/", "/debug/pprof/heap"} {
		for header, want := range map[string]int{
			"": 401, "Bearer ": 401, "Bearer sesam": 401, "sesame": 401, "Basic dTp3cm9uZw==": 401, "Bearer sesame": 200, "Basic dTpzZXNhbWU=": 200,
		} {
			if got, _ := s.get(t, path, func(r *http.Request) { r.Header.Set("Authorization", header) }); got != want {
				t.Errorf("%s with %q: status %d, want %d", path, header, got, want)
			}
		}
	}
	if code, _ := s.get(t, "/healthz", nil); code != http.StatusOK {
		t.Error("healthz:", code)
	}
	if code, body := s.get(t, "/readyz", nil); code != http.StatusServiceUnavailable || body != "not yet\n" {
		t.Error("readyz:", code, body)
	}
}

const token = "k3v9q1x7m2c8r5t4w6z0"

func TestNoPathNamesAKey(t *testing.T) {
	s := serve(t, "", waveNow)
	for _, path := range []string{"/", "/status.json", "/metrics", "/metrics/cluster"} {
		if _, body := s.get(t, path, nil); strings.Contains(body, token[:4]) || (path == "/status.json" && !strings.Contains(body, `"sess:***"`)) {
			t.Errorf("%s shows a key's name, or not its first word", path)
		}
	}
}

func TestOpenPortAnswersOnlyToLoopbackNames(t *testing.T) {
	s := serve(t, "", waveNow)
	for host, want := range map[string]int{"localhost:1": 200, "[::1]:1": 200, "127.0.0.1": 200, "rebound.example:1": 403} {
		if got, _ := s.get(t, "/metrics", func(r *http.Request) { r.Host = host }); got != want {
			t.Errorf("%s: status %d, want %d", host, got, want)
		}
	}
}

// exposed is a loopback listener that claims to listen everywhere.
type exposed struct{ net.Listener }

func (exposed) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 1} }

func TestOffLoopbackNeedsAPassword(t *testing.T) {
	for _, password := range []string{"", "None"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		options := Options{Passwords: credentials.Fixed(password), Log: slog.Default()}
		if _, err := Start(exposed{listener}, Process{}, options); err == nil || !strings.Contains(err.Error(), "--http-password-file") {
			t.Errorf("with the password %q: %v", password, err)
		}
	}
}

func TestOffLoopbackNeedsTLSUnlessPlaintextIsAllowed(t *testing.T) {
	for _, options := range []Options{{}, {AllowPlaintext: true}, {TLS: &tls.Config{}}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		options.Passwords, options.Log = credentials.Fixed("open-sesame-now"), slog.Default()
		port, err := Start(exposed{listener}, Process{Metrics: prometheus.NewRegistry()}, options)
		if err == nil {
			port.Close()
		}
		if refused := err != nil && strings.Contains(err.Error(), "--allow-plaintext"); refused != (options.TLS == nil && !options.AllowPlaintext) {
			t.Errorf("with %+v: %v", options, err)
		}
	}
}

func TestClusterMetrics(t *testing.T) {
	s := serve(t, "", waveNow)
	if s.get(t, "/metrics", nil); s.asked.Load() != 0 {
		t.Error("a process's own metrics asked the cluster")
	}
	code, body := s.get(t, "/metrics/cluster", nil)
	for _, want := range []string{
		`spotkv_cluster_shards{state="degraded"} 82000`, `spotkv_cluster_shards_by_safe_copies{copies="3"} 312`,
		`spotkv_pool_machines{market="spot",pool="m6gd.large/az1",state="leaving"} 200`, `spotkv_pool_machines_wanted{pool="m6gd.large/az1"} 115`,
		`spotkv_cluster_standbys 90000`, `spotkv_cluster_standbys_wanted 187500`, `spotkv_cluster_standbys_on 1`,
	} {
		if code != http.StatusOK || !strings.Contains(body, want+"\n") {
			t.Fatalf("status %d, and no %s in\n%s", code, want, body)
		}
	}

	partial := serve(t, "", func() *admin.Status {
		status := waveNow()
		status.Cells[3].Planner = 0
		return status
	})
	if _, body := partial.get(t, "/metrics/cluster", nil); strings.Contains(body, "machines_wanted") || !strings.Contains(body, "spotkv_cluster_cells_silent 1") {
		t.Error("an autoscaler was given a figure for part of the fleet:\n", body)
	}
}
