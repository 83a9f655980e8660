package main

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/driver/store"
)

type precheckCommand struct {
	Dir string `required:"" type:"existingdir" placeholder:"DIR" help:"The node's data directory. The first release can still open it afterwards."`
}

func (c *precheckCommand) Run() error {
	signal.Reset(os.Interrupt, syscall.SIGTERM) // it changes no data, so it may end at any point
	dir, err := store.Lock(vfs.Default, c.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	migrates, err := dir.Precheck(slog.Default())
	switch {
	case err != nil:
		return fmt.Errorf("check %s: %w", c.Dir, err)
	case migrates:
		_, err = fmt.Println("Every row can be read, and the disk has room for the migration.")
	default:
		_, err = fmt.Println("The data is not of the first release, and needs no check.")
	}
	return err
}
