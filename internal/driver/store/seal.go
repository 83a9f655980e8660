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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A copy of a data directory has the same bytes, but not the same place: its files were born later, or it is on
// another volume or machine. The file SEAL records the place. A start that finds itself elsewhere draws a new cluster.Seal.
//
// Files may also be copied into the directory that they came from. So each MANIFEST has a stamp of its own file's birth.

const (
	sealName = "SEAL"
	// directoryFact is the birth of the data's directory.
	directoryFact = "directory"
)

// Place is facts about where a directory is, by name. It leaves out those that cannot be read.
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

// inodeAt is empty for a file that is not on a real file system.
func inodeAt(path string) string {
	info, err := vfs.Default.Stat(path)
	if err != nil {
		return ""
	}
	return fmt.Sprint("inode ", inodeOf(info))
}

// settleSeal returns the directory's seal, once SEAL has it. It must run after the manifest is read, and before that is rewritten.
func (s *Store) settleSeal(m *manifest) (cluster.Seal, error) {
	var stored sealFile
	var text []byte
	path := s.dir.data(sealName)
	err := s.reread(func() (err error) { text, err = readFile(s.fs, path); return err })
	missing, badSector := errors.Is(err, os.ErrNotExist), errors.Is(err, syscall.EIO) && !errors.Is(err, errUnreadable)
	if err != nil && !missing && !badSector {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	// Only a new directory, or one of an earlier release, has neither SEAL nor a stamp. Any other without a sound SEAL counts as a copy.
	first := missing && m.stamp == 0
	var changed []string
	if !first && (json.Unmarshal(text, &stored) != nil || stored.Seal >= 1<<cluster.SealBits) {
		stored, changed = sealFile{}, []string{sealName}
	}
	if m.stamp != 0 && m.stamp != birthStamp(m.path) {
		changed = append(changed, manifestName)
	}
	now := sealFile{stored.Seal, Place{directoryFact: birthOf(s.dir.data())}}
	if s.options.Place != nil {
		maps.Copy(now.Place, s.options.Place(stored.Place))
	}
	for _, name := range slices.Sorted(maps.Keys(stored.Place)) {
		if now.Place[name] != stored.Place[name] {
			changed = append(changed, name)
		}
	}
	if changed != nil {
		now.Seal = stored.Seal.OfCopy(rand.Uint64())
		s.options.Log.Warn("this data is a copy, or has moved: its replicas elect no leader until their shards have admitted them", "changed", changed)
	} else if maps.Equal(now.Place, stored.Place) {
		return now.Seal, nil
	}
	text, _ = json.Marshal(now) // strings and a number always encode
	if err := replaceFile(s.fs, path, append(text, '\n')); err != nil {
		return 0, fmt.Errorf("write %s: %w", path, err)
	}
	return now.Seal, nil
}
