package server

import (
	"context"
	"fmt"
	"maps"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/driver/store"
)

// A snapshot of a volume has the same files, with the same times of birth. Only these facts tell it from its original.

const (
	instanceFact = "instance"
	// askInstanceFor is how long a start asks again for an instance id that the last start was told. Without it the disk counts as a copy.
	askInstanceFor = 30 * time.Second
)

// place returns the facts of the data's volume and machine, given those of the last start.
func (s *Server) place(last store.Place) store.Place {
	place := store.Place{
		instanceFact: s.instance(last[instanceFact] != ""),
		"volume":     volumeSerial(s.config.Dir),
		"machine":    readFact("/sys/class/dmi/id/product_uuid"), // only root may read it
	}
	maps.DeleteFunc(place, func(_, fact string) bool { return fact == "" })
	return place
}

// instance returns the cloud's id of this machine, or "".
func (s *Server) instance(expected bool) string {
	if s.config.Instance == nil {
		return ""
	}
	// It is not the node's context, since a stop meanwhile must not make the disk a copy.
	ctx, cancel := context.WithTimeout(context.Background(), askInstanceFor)
	defer cancel()
	for {
		id, err := s.config.Instance(ctx)
		if err == nil {
			return id
		}
		s.config.Log.Warn("cannot read the instance id, which tells this disk from its copies", "error", err)
		if !expected || ctx.Err() != nil {
			return ""
		}
		time.Sleep(time.Second)
	}
}

// volumeSerial returns the serial number of the device that holds a path, or "". A partition has its disk's.
func volumeSerial(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	device := uint64(stat.Dev) //nolint:unconvert // it is narrower on some systems
	var serials []string
	for _, name := range []string{"serial", "device/serial", "../serial", "../device/serial"} {
		serials = append(serials, readFact(fmt.Sprintf("/sys/dev/block/%d:%d/%s", unix.Major(device), unix.Minor(device), name)))
	}
	return strings.Join(serials, "")
}

// readFact returns "" for a file that this machine lacks, or that this user may not read.
func readFact(path string) string {
	text, _ := os.ReadFile(path)
	return strings.TrimSpace(string(text))
}
