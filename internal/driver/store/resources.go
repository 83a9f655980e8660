package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A store needs more than bytes. This file watches what else can be counted, so that the node
// gives its work away before a write fails. What cannot be counted shows in patientFS.

// A resource is low with under a tenth left, and exhausted with a hundredth. Of a large
// one, such a share would still be plenty, so each has a cap.
const (
	lowShare, mostLow             = 10, 10_000
	exhaustedShare, mostExhausted = 100, 100
)

// stock is how much of a resource is left. A total of zero means no limit, or none known.
type stock struct {
	name        string
	left, total uint64
}

func (s stock) low() bool { return s.left < min(s.total/lowShare, mostLow) }
func (s stock) exhausted() bool {
	return s.low() && s.left <= min(s.total/exhaustedShare, mostExhausted)
}

// systemStocks counts the inodes of a path's file system, and the process's file descriptors.
func systemStocks(path string) []stock {
	inodes, descriptors := stock{name: "inodes"}, stock{name: "file descriptors"}
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) == nil {
		inodes.left, inodes.total = fs.Ffree, fs.Files
	}
	var limit unix.Rlimit
	if self, err := procfs.Self(); err == nil && unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		// Counting them may itself take one.
		if open, err := self.FileDescriptorsLen(); err == nil {
			descriptors.left, descriptors.total = limit.Cur-min(uint64(open), limit.Cur), limit.Cur
		} else if errors.Is(err, syscall.EMFILE) {
			descriptors.total = limit.Cur
		}
	}
	return []stock{inodes, descriptors}
}

// resources is what the last count found.
type resources struct {
	low atomic.Bool
	// exhausted stays set until nothing is low, since a node that sheds replicas frees a few files at once.
	exhausted atomic.Pointer[error]
}

func (s *Store) countResources() {
	r, low := &s.resources, false
	for _, stock := range s.options.stocks(s.dir.path) {
		if stock.low() && !r.low.Load() {
			s.options.Log.Warn("running out of "+stock.name, "left", stock.left, "of", stock.total)
		}
		if stock.exhausted() {
			r.exhausted.Store(new(fmt.Errorf("only %d of %d %s are left", stock.left, stock.total, stock.name)))
		}
		low = low || stock.low()
	}
	r.low.Store(low)
	if !low {
		r.exhausted.Store(nil)
	}
}

// Shortage implements disk.Disk.
func (s *Store) Shortage() error {
	if err := s.resources.exhausted.Load(); err != nil {
		return *err
	}
	return s.patient.shortage()
}
