package provider

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider/network"
)

// What a simulation keeps in its directory.
const (
	recordFile = "fleet.json"
	secretFile = "cluster.secret"
	socketFile = "sim.sock"
	disksDir   = "disks"
	imagesDir  = "images"
	trashDir   = "trash"
	logsDir    = "logs"
)

var ownNames = []string{secretFile, socketFile, disksDir, imagesDir, trashDir, logsDir, recordFile}

const recordVersion = 1

// record is what resuming a cluster needs. Machines are in order of index.
type record struct {
	Version  int             `json:"version"`
	Scratch  bool            `json:"scratch,omitempty"`
	Founded  bool            `json:"founded"`
	Shards   uint32          `json:"shards"`
	Cells    uint16          `json:"cells"`
	Loopback netip.Addr      `json:"loopback"`
	Machines []recordMachine `json:"machines"`
}

type recordMachine struct {
	Spec
	Gone bool `json:"gone,omitempty"`
}

// lockDir keeps other simulations out of a directory until the file is closed.
func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	// The wait lets a simulation that was just killed finish dying.
	for range 20 {
		if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return lock, nil
		}
		time.Sleep(100 * time.Millisecond)
	}
	lock.Close()
	return nil, fmt.Errorf("another simulation is running in %s: %w", dir, err)
}

// prepareDir returns the cluster to run in a locked directory: the one that it
// holds, or else a new one. It never writes over anything but its own files.
func prepareDir(opts Options) (record, error) {
	rec, err := readRecord(opts.Dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		for _, name := range ownNames {
			if _, err := os.Lstat(filepath.Join(opts.Dir, name)); err == nil {
				return rec, fmt.Errorf("%s already holds %q, which no simulation made: use another directory", opts.Dir, name)
			}
		}
	case err != nil:
		return rec, err
	case rec.Scratch:
		if err := setAside(opts.Dir); err != nil {
			return rec, fmt.Errorf("set the earlier run aside: %w", err)
		}
	case opts.Scratch:
		return rec, fmt.Errorf("%s holds a cluster made by `spotkv sim up`: use another directory", opts.Dir)
	case rec.Founded:
		rec.relink(opts.Machines[len(opts.Machines)-1])
		return rec, nil
	default:
		// Founding was cut short, so no client has written anything.
		if err := Clean(opts.Dir); err != nil {
			return rec, err
		}
	}
	rec = record{Version: recordVersion, Scratch: opts.Scratch, Shards: opts.Shards, Cells: max(opts.Cells, 1), Loopback: network.PickLoopback()}
	for _, spec := range opts.Machines {
		rec.Machines = append(rec.Machines, recordMachine{Spec: spec})
	}
	return rec, rec.write(opts.Dir)
}

func (r *record) relink(like Spec) {
	for i := range r.Machines {
		if m := &r.Machines[i]; m.Role == Spot {
			m.InMbit, m.OutMbit = like.InMbit, like.OutMbit
		}
	}
}

func setAside(dir string) error {
	aside, err := os.MkdirTemp(dir, "earlier-")
	if err != nil {
		return err
	}
	for _, name := range ownNames {
		if err := os.Rename(filepath.Join(dir, name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Clean deletes the disks of a simulation that has stopped. Its logs stay.
func Clean(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, disksDir)), os.RemoveAll(filepath.Join(dir, imagesDir)))
}

func readRecord(dir string) (rec record, err error) {
	path := filepath.Join(dir, recordFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return rec, err
	}
	if err := json.Unmarshal(data, &rec); err != nil {
		return rec, fmt.Errorf("read %s: %w", path, err)
	}
	if rec.Version != recordVersion {
		return rec, fmt.Errorf("%s has version %d, and this program reads %d", path, rec.Version, recordVersion)
	}
	return rec, nil
}

func (r *record) write(dir string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(dir, recordFile)
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// withSocket calls f with a name for the control socket that is short enough
// for a socket address, however deep the directory.
func withSocket(dir string, f func(path string) error) error {
	const maxPath = 100
	if path := filepath.Join(dir, socketFile); len(path) <= maxPath {
		return f(path)
	}
	handle, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer handle.Close()
	return f(fmt.Sprintf("/proc/self/fd/%d/%s", handle.Fd(), socketFile))
}
