//go:build !linux

package provider

import (
	"syscall"
	"time"
)

func dieWithParent() *syscall.SysProcAttr { return nil }

func awaitStop(int) { time.Sleep(50 * time.Millisecond) }
