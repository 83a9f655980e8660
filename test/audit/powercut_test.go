package audit

import (
	"bytes"
	bin "encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	diskBlock, diskBytes = 4096, 1 << 30
	// longestFlush gives a cut time to fall between a write and its flush.
	longestFlush = 8 * time.Millisecond
)

// cachingDisk is a disk in memory whose write cache is lost with its power. It is served as
// one FUSE file, which a node's own mount namespace turns into a loop device with ext4.
type cachingDisk struct {
	mu sync.Mutex
	// Both are by block number. A block's bytes never change, and nil is all zeros.
	durable, cached map[int64][]byte
}

// afterPowerCut returns what is left of a disk that is locked: all that was flushed, and a share of the other blocks.
func (d *cachingDisk) afterPowerCut(share float64) *cachingDisk {
	left := &cachingDisk{durable: maps.Clone(d.durable), cached: map[int64][]byte{}}
	for n, block := range d.cached {
		if random.Float64() < share {
			left.durable[n] = block
		}
	}
	return left
}

// transfer reads into data, or writes it.
func (d *cachingDisk) transfer(data []byte, offset int64, write bool) {
	for len(data) > 0 {
		n, block := offset/diskBlock, make([]byte, diskBlock)
		old, ok := d.cached[n]
		if !ok {
			old = d.durable[n]
		}
		copy(block, old)
		part := block[offset%diskBlock:]
		if write {
			if copy(part, data); bytes.Count(block, []byte{0}) == diskBlock {
				block = nil
			}
			d.cached[n] = block
		} else {
			copy(data, part)
		}
		moved := min(len(part), len(data))
		data, offset = data[moved:], offset+int64(moved)
	}
}

// The requests of linux/fuse.h that a loop device needs, and those that take no answer.
const (
	fuseForget, fuseGetAttr, fuseSetAttr, fuseOpen, fuseRead, fuseWrite = 2, 3, 4, 14, 15, 16
	fuseStatFS, fuseRelease, fuseSync, fuseInit                         = 17, 18, 20, 26
	fuseInterrupt, fuseForgetMany                                       = 36, 42

	fuseHeader, fuseLargestWrite = 40, 128 << 10
)

func words32(size int, words ...uint32) []byte {
	b := make([]byte, size)
	for i, w := range words {
		bin.NativeEndian.PutUint32(b[4*i:], w)
	}
	return b
}

func (d *cachingDisk) answer(kind uint32, in []byte) (out []byte, errno syscall.Errno) {
	if kind == fuseSync {
		time.Sleep(below(longestFlush))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch kind {
	case fuseInit:
		const major, minor, bigWrites = 7, 26, 1 << 5
		return words32(64, major, minor, 0, bigWrites, 0, fuseLargestWrite), 0
	case fuseGetAttr, fuseSetAttr:
		const sizeAt, modeAt = 24, 76
		out = make([]byte, 104)
		bin.NativeEndian.PutUint64(out[sizeAt:], diskBytes)
		copy(out[modeAt:], words32(8, syscall.S_IFREG|0o600, 1))
		return out, 0
	case fuseOpen:
		const noPageCache = 1
		return words32(16, 0, 0, noPageCache), 0
	case fuseRead, fuseWrite:
		offset, size := int64(bin.NativeEndian.Uint64(in[8:])), bin.NativeEndian.Uint32(in[16:])
		if kind == fuseWrite {
			d.transfer(in[len(in)-int(size):], offset, true)
			return words32(8, size), 0
		}
		out = make([]byte, min(int64(size), max(diskBytes-offset, 0)))
		d.transfer(out, offset, false)
		return out, 0
	case fuseSync:
		maps.Copy(d.durable, d.cached)
		clear(d.cached)
		return nil, 0
	case fuseStatFS:
		return make([]byte, 80), 0
	case fuseRelease:
		return nil, 0
	}
	return nil, syscall.ENOSYS
}

// serve answers until the file has been mounted and unmounted.
func (d *cachingDisk) serve(device *os.File, fd int) {
	defer device.Close()
	buffer := make([]byte, 2*fuseLargestWrite)
	for began := time.Now(); ; {
		n, err := syscall.Read(fd, buffer)
		if errors.Is(err, syscall.EINTR) || errors.Is(err, syscall.EPERM) && time.Since(began) < time.Minute {
			time.Sleep(time.Millisecond)
			continue
		} else if err != nil {
			return
		}
		kind := bin.NativeEndian.Uint32(buffer[4:])
		if kind == fuseForget || kind == fuseForgetMany || kind == fuseInterrupt {
			continue
		}
		out, errno := d.answer(kind, buffer[fuseHeader:n])
		_, _ = syscall.Write(fd, slices.Concat(words32(8, uint32(16+len(out)), -uint32(errno)), buffer[8:16], out))
	}
}

// boot returns a command that runs a node on the disk, with an empty /dev/shm as after a reboot.
func (d *cachingDisk) boot(t *testing.T, dir string, args []string) *exec.Cmd {
	script := `set -e; mkdir -p "$0"; touch "$0.disk"; mount -t tmpfs none /dev/shm
mount -i -t fuse -o fd=3,rootmode=100600,user_id=0,group_id=0 disk "$0.disk"; exec 3<&-
`
	if len(d.durable) == 0 {
		script += `mkfs.ext4 -q -F -b 4096 -E nodiscard,assume_storage_prezeroed=1 "$0.disk"; `
	}
	script += `mount -t ext4 -o loop "$0.disk" "$0"; [ ! -d "$0/lost+found" ] || rmdir "$0/lost+found"; chmod 700 "$0"; exec "$@"`
	fd, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	must(t, err)
	p := exec.Command("unshare", slices.Concat(cmd("--mount", "sh", "-c", script, dir, binary), args)...)
	p.ExtraFiles = []*os.File{os.NewFile(uintptr(fd), "fuse")}
	go d.serve(p.ExtraFiles[0], fd)
	return p
}

// Every node loses power at the same moment, and with it whatever its kernel or its disk had not made durable.
// In some rounds two return on the disks of the round before, so a write survives only if three had synced it.
func TestPowerCutsDropUnsyncedWrites(t *testing.T) {
	t.Parallel()
	needAudit(t)
	for _, device := range []string{"/dev/fuse", "/dev/loop-control"} {
		if _, err := os.Stat(device); err != nil || os.Getuid() != 0 {
			t.Skipf("this needs root and %s", device)
		}
	}
	disks := map[string]*cachingDisk{}
	c := startOpenClusterWith(t, func(dir string, args []string) *exec.Cmd {
		name := filepath.Base(dir)
		if disks[name] == nil {
			disks[name] = &cachingDisk{durable: map[int64][]byte{}, cached: map[int64][]byte{}}
		}
		return disks[name].boot(t, dir, args)
	})
	crowd := c.startCrowd(c.gateway, "busy", c.newLists("busy", 512), 32, 1)                                  // so that every cut meets writes
	(&cluster{traffic: c.traffic, t: t, addr: c.gateway}).startBallast(20_000).rest.Store(int64(time.Second)) // for checkpoints
	earlier := map[string]*cachingDisk{}
	for round := range 12 {
		await(t, "a stream of saved writes", time.Minute, crowd.gains(300))
		time.Sleep(below(2 * time.Second))
		if round == 0 {
			counts := regexp.MustCompile(`(?m)^spotkv_node_log_(blocking_)?writes_total.*`).FindAllString(metrics(t, c.pages[0]), -1)
			t.Logf("node0 has %v", counts)
		}
		for _, d := range disks {
			d.mu.Lock()
		}
		for name := range disks {
			must(t, syscall.Kill(c.pids[name], syscall.SIGKILL))
		}
		time.Sleep(100 * time.Millisecond) // so that none is left to see its sync end
		share, unflushed := []float64{0, 0.5}[round%2], 0
		for name, d := range disks {
			disks[name], unflushed = d.afterPowerCut(share), unflushed+len(d.cached)
			d.mu.Unlock()
		}
		if round%3 == 2 {
			for _, i := range random.Perm(len(disks))[:2] {
				name := fmt.Sprint("node", i)
				t.Logf("%s gets an old disk", name)
				disks[name] = earlier[name]
			}
		}
		for name, d := range disks {
			earlier[name] = d.afterPowerCut(0)
		}
		t.Logf("%5.1fs power cut, which spares %v of %d blocks in the disks' caches", c.now().Seconds(), share, unflushed)
		for i := range len(disks) {
			c.restart(fmt.Sprint("node", i), os.Kill)
		}
		c.operate("wait", "--timeout", "80s")
	}
	crowd.stop()
	c.judge()
	// Damage would be mended from the other copies, and so pass unseen.
	logs, _ := filepath.Glob(filepath.Join(c.dir, "node*.log"))
	for _, log := range logs {
		text, _ := os.ReadFile(log)
		if line := regexp.MustCompile(`.*(damaged|corrupt).*`).Find(text); line != nil {
			t.Errorf("%s: %s", log, line)
		}
	}
}
