package rdb_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
)

// Real servers' files and payloads are compared in package backup, which has both ends.

// readAll describes a file's keys and members.
func readAll(file []byte, limit int) (text string, err error) {
	r, err := rdb.NewReader(bytes.NewReader(file), int64(len(file)), limit)
	for err == nil {
		var key rdb.Key
		if key, err = r.Next(); err != nil {
			break
		}
		if text += fmt.Sprintf("%s@%d %s:", key.Name, key.Expiry, key.What); key.Type != rdb.Foreign {
			tooLong := errors.Is(r.Members(func(m rdb.Member) error {
				text += fmt.Sprintf(" %s=%v", m.Name, m.Score)
				return nil
			}), rdb.ErrTooLong)
			if tooLong {
				text += " too long"
			}
		}
		text += ";"
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return text, err
}

// rare has the records that the tests' servers do not write: from old releases, modules and cluster mode.
const rare = "REDIS0004" +
	"\xf4\x01\x02\x03" + "\xf7\x01\x02\x02\x05\x01x\x00" +
	"\xfd\x02\x00\x00\x00\xf8\x05\x03\x01z\x02\x01a\x031.5\x01b\xff" +
	"\x07\x01m\x81\x01\x02\x03\x04\x05\x06\x07\x08\x01\x01\x03ffff\x04dddddddd\x05\x01s\x00" +
	"\x00\x01s\x11seventeen letters" +
	"\x0a\x01l\x0d\x0d\x00\x00\x00\x0a\x00\x00\x00\x01\x00\x00\xf8\xff" +
	"\xff"

func TestRareRecords(t *testing.T) {
	const want = "z@2000 : a=1.5 b=-Inf;m@0 a module's value:;s@0 : too long;l@0 : 7=0;"
	if got, err := readAll([]byte(rare), 16); got != want || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestEveryCutAndEveryChangedByteIsNoticed(t *testing.T) {
	s := rdbtest.Start(t, rdbtest.Valkey, "")
	s.Do("rpush", "list", "a", 5000, bytes.Repeat([]byte("ab"), 100))
	s.Do("sadd", "integers", 1, 2)
	s.Do("zadd", "zset", 1.5, "a")
	s.Do("hsetex", "hash", "ex", 1000, "fields", 1, "f", "v")
	s.Do("xadd", "stream", "*", "f", "v")
	file, err := os.ReadFile(s.Save())
	if _, readErr := readAll(file, 1<<20); err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	for i := range file {
		if _, err := readAll(file[:i], 1<<20); err == nil {
			t.Errorf("a cut at %d passed", i)
		}
		for range 255 {
			file[i]++
			if _, err := readAll(file, 1<<20); err == nil {
				t.Errorf("%#x at %d passed", file[i], i)
			}
		}
		file[i]++
	}
}

// FuzzPayload gives any value a good checksum, as any client of RESTORE can.
func FuzzPayload(f *testing.F) {
	for number := range byte(28) {
		f.Add([]byte{number, 1, 1, 'a', 1, 'b'})
		f.Add(append([]byte{number}, "\x0b\x0b\x00\x00\x00\x02\x00\x01\x01\x02\x01\xff"...))
		f.Add(append([]byte{number}, "\x0d\x0d\x00\x00\x00\x0a\x00\x00\x00\x01\x00\x00\xf8\xff"...))
		f.Add(append([]byte{number}, "\xc3\x05\x0b\x00a\xe0\x01\x00"...))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if len(value) == 0 {
			return
		}
		const limit = 1 << 10
		p, err := rdb.OpenPayload(rdb.FinishPayload(bytes.Clone(value)), limit)
		if err != nil {
			return
		}
		_ = p.Members(func(m rdb.Member) error {
			if len(m.Name) > limit || len(m.Value) > limit {
				t.Errorf("a member has %d and %d bytes", len(m.Name), len(m.Value))
			}
			return nil
		})
	})
}

// sealed gives a file its end and its checksum.
func sealed(records string) []byte {
	file := []byte(records + "\xff")
	return binary.LittleEndian.AppendUint64(file, ^crc64.Update(^uint64(0), crc64.MakeTable(0x95AC9329AC4BC9B5), file))
}

func TestFilesThatAreNotPlainSnapshots(t *testing.T) {
	const key, unknown, unsummed = "\x00\x01k\x01v", "\x63\x01k\x01v", "\xff\x00\x00\x00\x00\x00\x00\x00\x00"
	mark := strings.Repeat("0f", 20)
	for _, c := range []struct{ file, want string }{
		{string(sealed("REDIS0011"+key)) + mark, ""},
		{string(sealed("REDIS0011"+key)) + mark + "0", "41 bytes follow"},
		{string(sealed("REDIS0011\xfa\x08aof-base\xc0\x00" + key)), ""},
		{string(sealed("REDIS0011\xfa\x08aof-base\xc0\x01" + key)), "(AOF), and lacks every write"},
		{string(sealed("REDIS0009\xfa\x0caof-preamble\xc0\x01" + key)), "(AOF), and lacks every write"},
		{string(sealed("VALKEY080\xf3\x01j\x01\x00\x05" + key)), "taking over slots"},
		{string(sealed("REDIS0020" + key)), ""},
		{string(sealed("REDIS0020" + unknown)), "RDB version 20, and this release reads the files of Redis 6 to"},
		{string(sealed("VALKEY080" + unknown)), "this release cannot read"},
		{"VALKEY081" + unknown + unsummed, "this release cannot read"},
		{"VALKEY080" + unknown + unsummed, "it is corrupt"},
		{strings.Replace(string(sealed("REDIS0020"+key)), key, unknown, 1), "it is corrupt"},
	} {
		_, err := readAll([]byte(c.file), 100)
		if (err == nil) != (c.want == "") || (err != nil && !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%q: got %v, want %q", c.file, err, c.want)
		}
	}
}
