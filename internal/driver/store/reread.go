package store

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

// A read that fails at a start may mean a bad sector, or a disk that is not ready. To take the
// second for damage would cost every node that shares the fault its data, all at once.

// defaultRereadFor is how long a read must keep failing before it counts.
const defaultRereadFor = 3 * time.Second

var errUnreadable = errors.New("the disk cannot be read, and the data is left as it is: " +
	"mend the disk, or start with an empty directory and the node will join as a new one")

// reread repeats a read that fails with EIO. If it goes on failing while the
// file of the format is unreadable too, the error wraps errUnreadable.
func (s *Store) reread(read func() error) error {
	for end := time.Now().Add(s.options.rereadFor); ; {
		// Asked first, so that a disk which comes back in between has the read succeed.
		late, unreadable := !time.Now().Before(end), false
		if late {
			_, err := s.dir.readFormat()
			unreadable = errors.Is(err, errUnreadable)
		}
		err := read()
		var errno syscall.Errno
		switch {
		case !errors.As(err, &errno) || errno != syscall.EIO:
			return err
		case unreadable && !errors.Is(err, errUnreadable):
			return fmt.Errorf("%w: %w", errUnreadable, errno)
		case late:
			return err
		}
		time.Sleep(min(fullPause, time.Until(end)))
	}
}

// salvage replaces a file by what can be read of it, so that the rest cannot come back after
// its loss has been acted on. It returns the content, and the offsets of the blocks that are lost.
func (s *Store) salvage(path string) (content []byte, unread []int, err error) {
	if f, err := s.fs.Open(path); err == nil {
		if info, err := f.Stat(); err == nil {
			content = make([]byte, info.Size())
		}
		for at := 0; at < len(content); at += blockBytes {
			block := content[at:min(at+blockBytes, len(content))]
			if n, _ := f.ReadAt(block, int64(at)); n < len(block) {
				clear(block)
				unread = append(unread, at)
			}
		}
		_ = f.Close() // it was only read
	} else if !errors.Is(err, syscall.EIO) {
		return nil, nil, err
	}
	s.options.Log.Warn("part of a file cannot be read", "path", path, "blocks", len(unread))
	// A vfs.File may change what it is given.
	if err := replaceFile(s.fs, path, append([]byte(nil), content...)); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return content, unread, nil
}
