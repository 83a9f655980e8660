//go:build !linux

package backup

import "errors"

// renameUnlessTaken needs Linux.
func renameUnlessTaken(_, _ string) error { return errors.ErrUnsupported }
