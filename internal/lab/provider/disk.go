package provider

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// saveDisk stops the process for the copy, so that the image is of one instant.
func (m *machine) saveDisk() error {
	if m.process != nil && !m.paused && m.pause() == nil {
		defer func() {
			m.paused = false
			_ = m.signal(syscall.SIGCONT)
		}()
	}
	if err := m.fleet.trash.discard(m.imageDir()); err != nil {
		return err
	}
	return os.CopyFS(m.imageDir(), os.DirFS(m.dataDir()))
}

func (m *machine) damageDisk(a Action) error {
	random := mathrand.New(mathrand.NewPCG(a.Seed, uint64(m.host.Index)))
	switch a.Do {
	case FlipBits:
		m.tampered = true
		return flipBits(m.dataDir(), random)
	case Truncate:
		m.tampered = true
		return truncateOne(m.dataDir(), random)
	case RestoreDisk:
		if _, err := os.Stat(m.imageDir()); err != nil {
			return fmt.Errorf("find the saved image: %w", err)
		}
		// The image stays, because two restores may follow two saves.
		return errors.Join(m.fleet.trash.discard(m.dataDir()), os.CopyFS(m.dataDir(), os.DirFS(m.imageDir())))
	default:
		// An empty disk is still there, for an image or for more damage.
		return errors.Join(m.fleet.trash.discard(m.dataDir()), os.Mkdir(m.dataDir(), 0o700))
	}
}

type file struct {
	path string
	size int64
}

// filesUnder lists the files that hold anything.
func filesUnder(dir string) (files []file, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			files = append(files, file{path, info.Size()})
		}
		return err
	})
	return files, err
}

// flipBits flips a few bits in each of a few files. Small files are as likely
// as large ones, since they tend to matter most.
func flipBits(dir string, random *mathrand.Rand) error {
	const damagedFiles, bitsPerFile = 3, 4
	files, err := filesUnder(dir)
	if err != nil {
		return err
	}
	for _, i := range random.Perm(len(files))[:min(damagedFiles, len(files))] {
		data, err := os.ReadFile(files[i].path)
		if err != nil {
			return err
		}
		for range bitsPerFile {
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		}
		if err := os.WriteFile(files[i].path, data, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func truncateOne(dir string, random *mathrand.Rand) error {
	files, err := filesUnder(dir)
	if err != nil || len(files) == 0 {
		return err
	}
	victim := files[random.IntN(len(files))]
	return os.Truncate(victim.path, random.Int64N(victim.size))
}

// Machines share the box's disk, where freeing gigabytes at once would stall
// every survivor's syncs. So a disk is moved aside, and freed a little at a time.
const (
	trashStep  = 4 << 20
	trashPause = 50 * time.Millisecond
)

// trash is the directory of disks waiting to be freed.
type trash string

func (t trash) discard(dir string) error {
	if err := os.Rename(dir, filepath.Join(string(t), rand.Text())); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// empty frees what is discarded, until ctx ends. It tries failures again.
func (t trash) empty(ctx context.Context) {
	rest := func(d time.Duration) bool {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(d):
			return true
		}
	}
	for rest(time.Second) {
		disks, _ := os.ReadDir(string(t))
		for _, disk := range disks {
			dir := filepath.Join(string(t), disk.Name())
			files, _ := filesUnder(dir)
			for _, f := range files {
				for f.size > 0 {
					step := min(f.size, trashStep)
					f.size -= step
					_ = os.Truncate(f.path, f.size)
					if !rest(trashPause * time.Duration(step) / trashStep) {
						return
					}
				}
			}
			_ = os.RemoveAll(dir)
		}
	}
}
