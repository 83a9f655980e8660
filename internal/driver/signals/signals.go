// Package signals catches the signals of a node or gateway from the start of the process. Until one is caught, Go
// dies of SIGHUP and drops SIGUSR1, and the other packages and the parsing of flags take many milliseconds.
//
// It must import nothing more, since a package is initialized only after its imports.
package signals

import (
	"os"
	"os/signal"
	"syscall"
)

// Stops has a node's SIGINT, SIGTERM and SIGUSR1.
var Stops = make(chan os.Signal, 2)

func init() {
	if len(os.Args) < 2 {
		return
	}
	switch os.Args[1] {
	case "node":
		signal.Notify(Stops, os.Interrupt, syscall.SIGTERM, syscall.SIGUSR1)
		fallthrough
	case "gateway":
		signal.Ignore(syscall.SIGHUP) // until it has files to read again
	}
}
