package backup

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// renameUnlessTaken fails with fs.ErrExist if the name is taken, and with errors.ErrUnsupported if the file system cannot tell.
func renameUnlessTaken(from, to string) error {
	err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.EINVAL):
		return errors.ErrUnsupported
	}
	return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
}
