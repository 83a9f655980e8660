//go:build !linux

package provider

import (
	"errors"
	"iter"
	"syscall"
	"time"
)

func dieWithParent() *syscall.SysProcAttr { return nil }

func awaitStop(int) { time.Sleep(50 * time.Millisecond) }

func runFirst() {}

func keepToCores(int, func([]int) iter.Seq2[int, int]) error {
	return errors.New("only Linux can keep machines to some cores")
}

func workOf(int) Work { return Work{} }

func (*slowDisk) intercept(<-chan struct{}) error { return errors.New("only Linux can slow a disk") }
