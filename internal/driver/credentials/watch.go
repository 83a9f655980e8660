package credentials

import (
	"crypto/sha256"
	"io"
	"os"
)

// maxWatchedBytes is more than any file of credentials may have.
const maxWatchedBytes = 2 << 20

// Watch notices changes of some files. It goes by what they hold, so it does not matter
// whether they are written in place, renamed over, or swapped by a symbolic link.
type Watch struct {
	paths      []string
	told, seen [sha256.Size]byte
}

// NewWatch must be called before the files are first read. It ignores empty names.
func NewWatch(paths ...string) *Watch {
	w := &Watch{paths: paths}
	w.told = w.look()
	w.seen = w.told
	return w
}

// Changed reports each change once, at the second call that finds the same. So a file that is being
// written is left alone, and so is a certificate whose key is about to follow.
func (w *Watch) Changed() bool {
	now := w.look()
	changed := now == w.seen && now != w.told
	if w.seen = now; changed {
		w.told = now
	}
	return changed
}

// look takes a file that cannot be read for an empty one: whoever reloads it says why.
func (w *Watch) look() [sha256.Size]byte {
	sum := sha256.New()
	for _, path := range w.paths {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // a pipe can be read only once
			continue
		}
		if file, err := os.Open(path); err == nil {
			_, _ = io.CopyN(sum, file, maxWatchedBytes)
			file.Close()
		}
	}
	return [sha256.Size]byte(sum.Sum(nil))
}
