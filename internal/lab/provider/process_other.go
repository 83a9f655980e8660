//go:build !linux

package provider

import (
	"errors"
	"syscall"
	"time"
)

func dieWithParent() *syscall.SysProcAttr { return nil }

func awaitStop(int) { time.Sleep(50 * time.Millisecond) }

func keepToCores(int) error { return errors.New("only Linux can keep nodes to some cores") }

func workOf(int) Work { return Work{} }

func (*slowDisk) intercept(<-chan struct{}) error { return errors.New("only Linux can slow a disk") }
