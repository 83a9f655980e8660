//go:build !linux

package server

import (
	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

const sleepingClock = unix.CLOCK_MONOTONIC

func readClock(id int32, t *unix.Timespec) bool { return unix.ClockGettime(id, t) == nil }

func readKernel() cluster.Kernel { return cluster.Kernel{} }
