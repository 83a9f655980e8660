package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/driver/poller"
	"github.com/spotkv/spotkv/internal/driver/threads"
	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/ops/monitor"
)

const httpPasswordVariable = "SPOTKV_HTTP_PASSWORD"

// watchedFlags set up the log and the HTTP port of a process that keeps running.
type watchedFlags struct {
	LogLevel         slog.Level `default:"info" help:"One of debug, info, warn and error."`
	LogFormat        string     `default:"text" enum:"text,json" help:"One of text and json."`
	HTTP             string     `name:"http" placeholder:"HOST:PORT" help:"Serve the status page, metrics, health checks and profiles here."`
	HTTPFD           uint       `name:"http-fd" placeholder:"N" help:"Serve them on an inherited listening socket instead."`
	HTTPPasswordFile string     `name:"http-password-file" placeholder:"FILE" help:"Their password, unless there is one in SPOTKV_HTTP_PASSWORD. Needed off loopback."`
	HTTPTLSCert      string     `name:"http-tls-cert" and:"http-tls" placeholder:"FILE" help:"A PEM certificate chain, to serve them over TLS."`
	HTTPTLSKey       string     `name:"http-tls-key" and:"http-tls" placeholder:"FILE" help:"That certificate's PEM key."`
	AllowPlaintext   bool       `help:"Let ports off loopback take passwords without TLS."`
}

// serviceFlags are the flags that a node and a gateway have in common.
type serviceFlags struct {
	watchedFlags
	// Ticking always saves a quiet cell about a quarter of its CPU and half of its packets, and adds some 6 ms to a request. That is why
	// it is off. Turn it on, for nodes and gateways, where those cost more than latency: see journal/ticks.md.
	Tick            string `enum:"when-short,always,never" default:"when-short" help:"When to gather work for a few milliseconds, which saves CPU and packets: ${enum}."`
	FixedProcessors bool   `help:"Never drop to one processor under light load. It costs CPU, but each change pauses the process briefly."`
	sizingFlags
	configFlag
}

// sizingFlags decide the figure for machines wanted.
type sizingFlags struct {
	TargetFill float64 `default:"0.7" help:"For machines wanted: how full a machine may be once a whole pool is lost."`
	TargetOps  float64 `default:"3000" help:"For machines wanted: how many operations a second it may then lead."`
}

func (f sizingFlags) sizing() admin.Sizing { return admin.Sizing{Fill: f.TargetFill, Ops: f.TargetOps} }

// useProcessors has the process use at most so many.
func (f *serviceFlags) useProcessors(most int) {
	poller.SetPolicy(map[string]poller.Policy{"when-short": poller.WhenShort, "always": poller.Always, "never": poller.Never}[f.Tick])
	if !f.FixedProcessors {
		threads.Govern(min(runtime.GOMAXPROCS(0), most))
	} else if runtime.GOMAXPROCS(0) > most { // otherwise Go goes on following a container's limit
		runtime.GOMAXPROCS(most)
	}
}

// serviceLog is the standard error of a node or gateway.
var serviceLog = &logQueue{out: os.Stderr, caughtUp: func(dropped uint64) {
	slog.Warn("log lines were dropped, since nothing read them in time", "lines", dropped)
}}

// logger starts the process's log. Call it once.
func (f *watchedFlags) logger() *slog.Logger {
	signal.Ignore(syscall.SIGPIPE) // or Go ends the process when the log's reader has gone
	options := &slog.HandlerOptions{Level: f.LogLevel}
	log := slog.New(slog.NewTextHandler(serviceLog, options))
	if f.LogFormat == "json" {
		options.ReplaceAttr = asInText
		log = slog.New(slog.NewJSONHandler(serviceLog, options))
	}
	slog.SetDefault(log) // for libraries
	onHangup(func() {
		log.Info("SIGHUP reloads any files of passwords, users and certificates; other settings need a restart")
	})
	return log
}

// asInText spells ids and durations as the text format does. Many readers of
// JSON would round a 64-bit id.
func asInText(_ []string, a slog.Attr) slog.Attr {
	if s, ok := a.Value.Any().(fmt.Stringer); ok && a.Value.Kind() != slog.KindTime {
		a.Value = slog.StringValue(s.String())
	}
	return a
}

// monitor opens the HTTP port of a node or gateway, if one is wanted.
func (f *serviceFlags) monitor(p monitor.Process, log *slog.Logger) (io.Closer, error) {
	if err := f.sizing().Check(); err != nil {
		return nil, err
	}
	return f.serve(p, monitor.Options{Sizing: f.sizing(), Log: log})
}

// serve opens the HTTP port, if one is wanted.
func (f *watchedFlags) serve(p monitor.Process, options monitor.Options) (_ io.Closer, err error) {
	if f.HTTP == "" && f.HTTPFD == 0 {
		return io.NopCloser(nil), nil
	}
	log := options.Log
	own := prometheus.NewRegistry()
	own.MustRegister(certificateExpiry)
	own.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "spotkv_log_lines_dropped_total", Help: "Log lines that were dropped, since their reader was behind or gone.",
	}, serviceLog.droppedLines))
	p.Metrics = prometheus.Gatherers{p.Metrics, own}
	guard, err := guardPort(log, "http", portFiles{passwords: f.HTTPPasswordFile, variable: httpPasswordVariable, cert: f.HTTPTLSCert, key: f.HTTPTLSKey})
	if err != nil {
		return nil, err
	}
	options.Passwords, options.TLS = guard.passwords, guard.tls
	options.AllowPlaintext = f.AllowPlaintext
	listener, err := listen(f.HTTP, f.HTTPFD)
	if err != nil {
		return nil, fmt.Errorf("open the --http port: %w", err)
	}
	port, err := monitor.Start(listener, p, options)
	if err == nil {
		log.Info("serving the status page and metrics", "addr", listener.Addr().String())
	}
	return port, err
}

// statusFrom returns a way to ask a cluster for its status. Each time, steer may
// first tell the client what the process itself knows of the cluster.
func statusFrom(seeds []string, secretFile string, steer func(*admin.Client)) func(context.Context) (*admin.Status, error) {
	var mu sync.Mutex
	var client *admin.Client // kept, since it learns of nodes that outlive the seeds
	return func(ctx context.Context) (_ *admin.Status, err error) {
		mu.Lock()
		defer mu.Unlock()
		if client == nil {
			if client, err = admin.Connect(seeds, secretFile); err != nil {
				return nil, err
			}
		}
		steer(client)
		return client.Status(ctx)
	}
}

// listen opens an address, or takes over an inherited socket if fd is not zero.
func listen(addr string, fd uint) (net.Listener, error) {
	if fd == 0 {
		return net.Listen("tcp", addr)
	}
	inherited := os.NewFile(uintptr(fd), fmt.Sprint("descriptor ", fd))
	defer inherited.Close()
	return net.FileListener(inherited)
}
