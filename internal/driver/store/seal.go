package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A copy of a data directory has the same bytes, but not the same place: its files were born later, or it is on
// another volume or machine. The file SEAL records the place. A start that finds itself elsewhere draws a new cluster.Seal.
//
// Files may also be copied into the directory that they came from. Some tools then replace those that differ, so each
// MANIFEST has a stamp of its own file's birth. Others write into the files that are there, but must replace a symbolic link.

const (
	sealName = "SEAL"
	linkName = "SEAL.link"
)

// Place is facts about where a directory is, by name. One that is empty is not known.
type Place map[string]string

// sealFile is the content of SEAL.
type sealFile struct {
	Seal  cluster.Seal `json:"seal"`
	Place Place        `json:"place"`
}

// birthStamp returns what a manifest at a path is stamped with. It is never zero, which is what earlier releases leave there.
func birthStamp(path string) segmentID {
	return segmentID(crc32.ChecksumIEEE([]byte(birthOf(path))) | 1)
}

// birthOf returns what a file keeps for life, and no copy of it has: its time of birth, or else its inode.
// It is empty if the kernel has no such file.
func birthOf(path string) string {
	if born := bornAt(path); !born.IsZero() {
		return born.UTC().Format(time.RFC3339Nano)
	}
	info, err := os.Lstat(path)
	if err != nil {
		return ""
	}
	return fmt.Sprint("inode ", info.Sys().(*syscall.Stat_t).Ino)
}

// settleSeal returns the directory's seal, once SEAL has it. It must run after the manifest is read, and before that is rewritten.
func (s *Store) settleSeal(m *manifest, identity []byte) (cluster.Seal, error) {
	stored, changed, err := s.readSeal(m, identity)
	if err != nil {
		return 0, err
	}
	place, err := s.findPlace(stored.Place)
	if err != nil {
		return 0, err
	}
	for _, name := range slices.Sorted(maps.Keys(stored.Place)) {
		if place[name] != stored.Place[name] {
			changed = append(changed, name)
		}
	}
	now := sealFile{stored.Seal, place}
	if changed != nil {
		now.Seal = stored.Seal.OfCopy(rand.Uint64())
		s.options.Log.Warn("this data is a copy, or has moved: its replicas elect no leader until their shards have admitted them", "changed", changed)
	} else if stored.Place != nil && maps.Equal(place, stored.Place) {
		return now.Seal, nil
	}
	text, _ := json.Marshal(now) // strings and a number always encode
	if err := replaceFile(s.fs, s.dir.data(sealName), append(text, '\n')); err != nil {
		return 0, fmt.Errorf("write the seal: %w", err)
	}
	return now.Seal, nil
}

// readSeal returns the content of SEAL, and what shows the directory to be a copy whatever its place.
func (s *Store) readSeal(m *manifest, identity []byte) (stored sealFile, changed []string, err error) {
	var text []byte
	err = s.reread(func() (err error) { text, err = readFile(s.fs, s.dir.data(sealName)); return err })
	missing := errors.Is(err, os.ErrNotExist)
	badSector := errors.Is(err, syscall.EIO) && !errors.Is(err, errUnreadable)
	switch {
	case missing && m.stamp == 0:
		// It is new, or of an earlier release. That has run in this very directory only if it started after its birth.
		if identity != nil && s.options.LastStart != nil && bornAt(s.dir.data()).After(s.options.LastStart(identity)) {
			changed = append(changed, dataName)
		}
	case err != nil && !missing && !badSector:
		return stored, nil, fmt.Errorf("read the seal: %w", err)
	case json.Unmarshal(text, &stored) != nil || stored.Seal >= 1<<cluster.SealBits:
		stored, changed = sealFile{}, []string{sealName}
	case m.stamp != 0 && m.stamp != birthStamp(m.path):
		changed = append(changed, manifestName)
	}
	return stored, changed, nil
}

func (s *Store) findPlace(last Place) (Place, error) {
	_ = os.Symlink(sealName, s.dir.data(linkName)) // it is there already, or the file system has no links
	place := Place{dataName: birthOf(s.dir.data()), linkName: birthOf(s.dir.data(linkName))}
	if s.options.Place != nil {
		outside, err := s.options.Place(last)
		if err != nil {
			return nil, err
		}
		maps.Copy(place, outside)
	}
	maps.DeleteFunc(place, func(_, fact string) bool { return fact == "" })
	return place, nil
}
