// Package monitor is the HTTP port of a node, a gateway or scheduled backups: health, metrics,
// profiles and the status page. Nothing on it changes the cluster.
package monitor

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/driver/poller"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const maxConnections = 256

// Process is what the port tells about.
type Process struct {
	// Role is node, gateway or backup.
	Role string
	// Metrics are the process's own.
	Metrics prometheus.Gatherer
	// Traffic adds to them, and may be nil.
	Traffic Traffic
	// Healthy fails when a restart would help, and Ready while the process should get no work.
	Healthy, Ready func() error
	// Status asks the cluster. If it is nil, the port tells only about the process.
	Status func(context.Context) (*admin.Status, error)
}

// Options configure the port.
type Options struct {
	// Passwords guard all but health and readiness. It may be nil only on loopback.
	Passwords *credentials.Passwords
	TLS       *tls.Config
	// AllowPlaintext lets TLS be nil off loopback.
	AllowPlaintext bool
	Sizing         admin.Sizing
	Log            *slog.Logger
}

// NewRegistry returns a registry with the metrics that every process has.
func NewRegistry(version string) *prometheus.Registry {
	build := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "spotkv_build_info", Help: "Always 1, with the release as a label.", ConstLabels: prometheus.Labels{"version": version},
	})
	build.Set(1)
	registry := prometheus.NewRegistry()
	registry.MustRegister(build, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	seconds := func(name, help string, read func() time.Duration) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read().Seconds() }))
	}
	seconds("spotkv_frame_lateness_seconds", "How long frames have lately waited for the network and for a processor.", poller.Lateness)
	seconds("spotkv_tick_seconds", "For how long the process gathers work, or 0.", poller.Tick)
	return registry
}

// Start serves on a listener, which it then owns, until the result is closed.
func Start(listener net.Listener, p Process, o Options) (io.Closer, error) {
	if tcp, ok := listener.Addr().(*net.TCPAddr); !ok || !tcp.IP.IsLoopback() {
		if err := o.Passwords.Expose(); err != nil {
			listener.Close()
			return nil, fmt.Errorf("%s is not a loopback address, so %w: give --http-password-file or set SPOTKV_HTTP_PASSWORD", listener.Addr(), err)
		}
		if o.TLS == nil && !o.AllowPlaintext {
			listener.Close()
			return nil, fmt.Errorf("%s is not a loopback address, so its password would cross the network in the clear: give --http-tls-cert and --http-tls-key, or --allow-plaintext", listener.Addr())
		}
	}
	listener = netutil.LimitListener(listener, maxConnections)
	if o.TLS != nil {
		listener = tls.NewListener(listener, o.TLS)
	}
	server := &http.Server{
		Handler: Handler(p, o), MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(o.Log.Handler(), slog.LevelDebug),
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
	}
	if o.TLS != nil {
		handshakes := credentials.NewHandshakeLog(o.Log, "http")
		server.ConnState = func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				// The server has made the handshake by now, so this only returns its outcome.
				handshakes.Note(conn.RemoteAddr(), conn.(*tls.Conn).HandshakeContext(context.Background()))
			}
		}
	}
	new(places).guard(server)
	go server.Serve(listener) //nolint:errcheck // it ends when it is closed
	return server, nil
}

// Handler answers every path of the port.
func Handler(p Process, o Options) http.Handler {
	readiness := prometheus.NewRegistry()
	readiness.MustRegister(readyGauge(p))
	traffic := prometheus.NewRegistry()
	if p.Traffic != nil {
		traffic.MustRegister(p.Traffic)
	}

	private := http.NewServeMux()
	if p.Status != nil {
		view := &view{ask: p.Status, sizing: o.Sizing}
		whole := prometheus.NewRegistry()
		whole.MustRegister(clusterMetrics{view})
		private.Handle("GET /", page())
		private.Handle("GET /status.json", view.handler())
		private.Handle("GET /metrics/cluster", promhttp.HandlerFor(whole, promhttp.HandlerOpts{}))
	}
	private.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{p.Metrics, readiness, traffic}, promhttp.HandlerOpts{}))
	private.Handle("GET "+TrafficPath, promhttp.HandlerFor(traffic, promhttp.HandlerOpts{DisableCompression: true}))
	private.HandleFunc("GET /debug/pprof/", pprof.Index)
	private.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	private.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.Handle("GET /healthz", probe(p.Healthy))
	mux.Handle("GET /readyz", probe(p.Ready))
	mux.Handle("/", guard(o.Passwords, private))
	return mux
}

func readyGauge(p Process) prometheus.GaugeFunc {
	options := prometheus.GaugeOpts{Name: "spotkv_ready", Help: "1 while /readyz succeeds.", ConstLabels: prometheus.Labels{"role": p.Role}}
	return prometheus.NewGaugeFunc(options, func() float64 {
		if p.Ready() != nil {
			return 0
		}
		return 1
	})
}

func probe(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// guard takes the password by basic authentication, with any user, or as a bearer token.
func guard(passwords *credentials.Passwords, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, given, basic := r.BasicAuth()
		if token, bearer := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); !basic && bearer {
			given = token
		}
		host := (&url.URL{Host: r.Host}).Hostname()
		switch {
		case !passwords.Accepts([]byte(given)):
			w.Header().Set("WWW-Authenticate", `Basic realm="spotkv", charset="UTF-8"`)
			http.Error(w, "the password is missing or wrong", http.StatusUnauthorized)
		case passwords == nil && host != "localhost" && !net.ParseIP(host).IsLoopback():
			// Any web site can point a name of its own at a visitor's loopback.
			http.Error(w, "without a password, this port answers only to localhost or a loopback address", http.StatusForbidden)
		default:
			w.Header().Set("X-Content-Type-Options", "nosniff")
			next.ServeHTTP(w, r)
		}
	}
}
