//go:build !linux

package runner

func takePriority() (undo func()) { return func() {} }
