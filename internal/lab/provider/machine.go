package provider

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/driver/mark"
	"github.com/spotkv/spotkv/internal/lab/provider/metadata"
	"github.com/spotkv/spotkv/internal/lab/provider/network"
)

var (
	errGone     = errors.New("it is gone")
	errDown     = errors.New("its process is not running")
	errStopping = errors.New("the simulation is stopping")
)

// machine is a place on the network, a disk, a metadata service and at most one process.
type machine struct {
	fleet *fleet
	spec  Spec
	host  network.Host
	// view is readable while a slow change holds mu.
	view atomic.Pointer[Machine]

	mu           sync.Mutex
	process      *process
	door         *door // a gateway's listener on the host
	clusterDoor  *door // and perhaps another, for clients in cluster mode
	metadata     metadata.Service
	metadataHTTP *http.Server
	slowness     *Slowness     // nil at full speed
	lateness     time.Duration // what the weather adds to its packets
	disk         slowDisk
	unblock      []func() error
	deadline     time.Time // when a Reclaim takes it
	// tampered means that its disk was damaged, so its process may rightly end.
	doomed, paused, gone, tampered bool
}

// change does some work on a machine, and publishes the outcome.
func (m *machine) change(work func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	err := errGone
	if m.fleet.stopping.Load() {
		err = errStopping
	} else if !m.gone {
		err = work()
		m.publish()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", m.spec.ID, err)
	}
	return nil
}

func (m *machine) publish() {
	view := Machine{Spec: m.spec, State: Up, Data: m.dataDir(), Log: m.logFile(), Addr: m.addr(), Slow: m.slowness}
	switch {
	case m.gone:
		view.State = Gone
	case m.process == nil:
		view.State = Down
	case m.paused:
		view.State = Paused
	case len(m.unblock) > 0:
		view.State = Cut
	case m.doomed:
		view.State = Doomed
	}
	if m.process != nil {
		view.PID, view.HTTP = m.process.Pid, m.process.http
	}
	m.view.Store(&view)
}

func (m *machine) dataDir() string  { return filepath.Join(m.fleet.opts.Dir, disksDir, m.spec.ID) }
func (m *machine) imageDir() string { return filepath.Join(m.fleet.opts.Dir, imagesDir, m.spec.ID) }
func (m *machine) logFile() string {
	return filepath.Join(m.fleet.opts.Dir, logsDir, m.spec.ID+".log")
}

func (m *machine) addr() string {
	if m.door != nil {
		return m.door.addr
	}
	return m.fleet.addr(m.host)
}

// boot puts a machine on the network and starts its process.
func (m *machine) boot() error {
	if err := m.fleet.net.Add(m.host); err != nil {
		return err
	}
	if err := m.limit(0); err != nil {
		return err
	}
	if m.spec.Role != Gateway {
		if err := m.fleet.net.Enter(m.host, m.serveMetadata); err != nil {
			return fmt.Errorf("serve metadata: %w", err)
		}
	}
	return errors.Join(m.powerOff(), m.start()) // in case a provider was killed in this directory
}

// powerOff kills the process, and loses what a node keeps in its machine's memory.
func (m *machine) powerOff() error {
	m.kill()
	return mark.Erase(mark.Shared, m.dataDir())
}

func (m *machine) serveMetadata() error {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	m.metadata.Cloud = cmp.Or(m.fleet.opts.Cloud, metadata.AWS)
	m.metadata.InstanceID, m.metadata.InstanceType = m.spec.ID, m.spec.Pool
	m.metadata.Zone, m.metadata.OnDemand = m.spec.Zone, m.spec.Role == OnDemand
	server := &http.Server{Addr: listener.Addr().String(), Handler: &m.metadata, ReadHeaderTimeout: 10 * time.Second}
	m.metadataHTTP = server
	go server.Serve(listener) //nolint:errcheck // it ends when the machine does
	return nil
}

// limit sets the link to mbit each way, or with zero to what was ordered.
func (m *machine) limit(mbit float64) error {
	in, out := m.spec.InMbit, m.spec.OutMbit
	if mbit > 0 {
		in, out = mbit, mbit
	}
	return m.fleet.net.Limit(m.host, m.fleet.rate(in), m.fleet.rate(out))
}

func (m *machine) block(from, to []network.Host) error {
	undo, err := m.fleet.net.Block(from, to)
	if err == nil {
		m.unblock = append(m.unblock, undo)
	}
	return err
}

func (m *machine) heal() (err error) {
	for _, undo := range m.unblock {
		err = errors.Join(err, undo())
	}
	m.unblock = nil
	return err
}

// destroy cuts the network first, so that peers get no reset from the dying process.
func (m *machine) destroy() error {
	if err := m.act(Action{Do: CutBoth}); err != nil && !errors.Is(err, network.ErrNoNamespaces) {
		return err
	}
	err := m.powerOff()
	m.gone = true
	m.publish()
	if m.metadataHTTP != nil {
		_ = m.metadataHTTP.Close()
	}
	f := m.fleet
	return errors.Join(err, f.trash.discard(m.dataDir()), f.trash.discard(m.imageDir()), f.save(), f.net.Remove(m.host), m.heal())
}
