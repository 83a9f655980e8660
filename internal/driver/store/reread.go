package store

import (
	"errors"
	"fmt"
	"slices"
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
// disk fails other reads too, the error wraps errUnreadable.
func (s *Store) reread(read func() error) error {
	for end := time.Now().Add(s.options.rereadFor); ; {
		// Asked first, so that a disk which comes back in between has the read succeed.
		late := !time.Now().Before(end)
		unreadable := late && s.diskFailsReads()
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

// diskFailsReads tries the file of the format, past the kernel's cache if the file system allows.
func (s *Store) diskFailsReads() bool {
	f, err := s.fs.Open(s.dir.data(formatName))
	if err == nil {
		_ = bypassCache(f, true)
		_, err = f.Read(alignedBuffer(blockBytes))
		_ = f.Close() // it was only read
	}
	return errors.Is(err, syscall.EIO)
}

// unreadSuffix marks a file that salvage has replaced. It is kept for the operator.
const unreadSuffix = ".unread"

// salvage replaces a file by what can be read of it, so that the rest cannot come back after its loss has been
// acted on. It returns the content, and the offsets of the blocks that are lost. If all are, it blames the disk.
func (s *Store) salvage(path string) (content []byte, unread []int, err error) {
	content, unread, err = s.readBlocks(path)
	if err == nil && len(unread) > 0 && (len(unread)*blockBytes >= len(content) || s.diskFailsReads()) {
		err = syscall.EIO
	}
	if err == nil {
		err = writeFile(s.fs, path+draftSuffix, slices.Clone(content)) // a vfs.File may change what it is given
	}
	if err == nil {
		err = s.fs.Rename(path, path+unreadSuffix)
	}
	if err == nil {
		err = publish(s.fs, path)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %s: %w", errUnreadable, path, err)
	}
	s.options.Log.Warn("part of a file cannot be read", "kept_as", path+unreadSuffix, "blocks", len(unread))
	return content, unread, nil
}

// readBlocks leaves zeros for the blocks that fail. It tries those twice, since the disk may have come back amid the first round.
func (s *Store) readBlocks(path string) (content []byte, unread []int, err error) {
	f, err := s.fs.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, nil, err
	}
	content = make([]byte, info.Size())
	for at := 0; at < len(content); at += blockBytes {
		unread = append(unread, at)
	}
	for range 2 {
		unread = slices.DeleteFunc(unread, func(at int) bool {
			block := content[at:min(at+blockBytes, len(content))]
			n, _ := f.ReadAt(block, int64(at))
			if n < len(block) {
				clear(block)
			}
			return n == len(block)
		})
	}
	return content, unread, nil
}
