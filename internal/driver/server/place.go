package server

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/driver/store"
)

// A snapshot of a volume has the same files, with the same times of birth. Only these facts tell it from its original.

const (
	instanceFact = "instance"
	volumeFact   = "volume"
)

// identifies reports whether some facts are sure to differ for any clone. Only a cloud's ids are: a hypervisor may
// give a cloned machine its original's UUID, network card and serial numbers.
func identifies(facts store.Place) bool { return facts[instanceFact] != "" && facts[volumeFact] != "" }

// place returns the facts of the data's volume and machine, given those of the last start.
func (s *Server) place(ctx context.Context, last store.Place) (store.Place, error) {
	instance, err := s.instance(ctx, last[instanceFact] != "")
	return store.Place{
		instanceFact: instance,
		volumeFact:   volumeName(s.config.Dir),
		"dataset":    dataset(s.config.Dir),
		"card":       networkCard(),
		"machine":    readFact("/sys/class/dmi/id/product_uuid"), // only root may read it
	}, err
}

// instance returns the cloud's id of this machine, or "". If the last start was told one, it waits for the
// answer: a silent service must neither pass a copy for its original, nor make copies of all disks after a power loss.
func (s *Server) instance(ctx context.Context, expected bool) (string, error) {
	if s.config.Instance == nil {
		return "", nil
	}
	for {
		id, err := s.config.Instance(ctx)
		if err == nil {
			return id, nil
		}
		s.config.Log.Warn("cannot read the instance id, which tells this disk from its copies", "waiting", expected, "error", err)
		if !expected {
			return "", nil
		}
		select {
		case <-ctx.Done():
			return "", ctx.Err()
		case <-time.After(time.Second):
		}
	}
}

// dataset returns the id of the ZFS dataset or btrfs subvolume that holds a path, or "". Other file systems' ids are cloned with them, or change at a reboot.
func dataset(path string) string {
	const zfs, btrfs = 0x2fc12fc1, 0x9123683e
	var info unix.Statfs_t
	if unix.Statfs(path, &info) != nil || (uint32(info.Type) != zfs && uint32(info.Type) != btrfs) {
		return ""
	}
	return fmt.Sprint(info.Fsid.Val)
}

// networkCard returns the hardware address of the first network card, or "". A container sees none.
func networkCard() string {
	const permanent = "0"
	devices, _ := filepath.Glob("/sys/class/net/*/device")
	for _, device := range devices {
		if card := filepath.Dir(device); readFact(card+"/addr_assign_type") == permanent {
			return readFact(card + "/address")
		}
	}
	return ""
}

// volumeName returns what tells the device that holds a path from its clones, or "". A partition has its disk's serial number.
func volumeName(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	device := uint64(stat.Dev) //nolint:unconvert // it is narrower on some systems
	var serials []string
	for _, name := range []string{"serial", "device/serial", "../serial", "../device/serial", "dm/uuid", "loop/backing_file"} {
		serials = append(serials, readFact(fmt.Sprintf("/sys/dev/block/%d:%d/%s", unix.Major(device), unix.Minor(device), name)))
	}
	return strings.Join(serials, "")
}

// readFact returns "" for a file that this machine lacks, or that this user may not read.
func readFact(path string) string {
	text, _ := os.ReadFile(path)
	return strings.TrimSpace(string(text))
}
