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

// twoValues is a packed hash of template 7, with the values x and 5.
const twoValues = "\x0e\x0e\x00\x00\x00\x03\x00\x07\x01\x81x\x02\x05\x01\xff"

// The array is as Redis 8.8 wrote it. The rest follows what is published of the format of Redis 8.10 and 8.12.
func TestRecordsOfTheNewestRedis(t *testing.T) {
	file := sealed("REDIS0017\xf2\x07\x02\x01a\x02bc\xfe\x00" +
		"\xfc\x09\x00\x00\x00\x00\x00\x00\x00\xf1\x1e\x06packed" + twoValues + "\x20\x05plain\x07\x01y\xc0\x06" +
		"\x1c\x05array\x05\x01\x00\x00\x03\x01x\x05\x03\x05hello\x06\x01\x0c\x00\x00\x00\x00\x00\x00\x00\a\x02\x00\x00\x00\x00\x00\x00\xf8?\b\x00\x1aa-rather-long-string-value" +
		"\x22\x05smallearliest" + twoValues + "\x23\x05largeearliest\x02\x00\x01m\x09\x01n" + "\x00\x04last\x01v")
	r, err := rdb.NewReader(bytes.NewReader(file), int64(len(file)), 100)
	var got []string
	for err == nil {
		var key rdb.Key
		if key, err = r.Next(); err == nil && key.Type == rdb.Foreign {
			got = append(got, fmt.Sprintf("%s is %s", key.Name, key.What))
		} else if err == nil {
			err = r.Members(func(m rdb.Member) error {
				got = append(got, fmt.Sprintf("%s@%d %s=%s", key.Name, key.Expiry, m.Name, m.Value))
				return nil
			})
		}
	}
	const want = "packed@9 a=x; packed@9 bc=5; plain@0 a=y; plain@0 bc=6; array is an array; " +
		"small is a set whose members expire; large is a set whose members expire; last@0 v="
	if text := strings.Join(got, "; "); text != want || !errors.Is(err, io.EOF) {
		t.Errorf("got %q, %v", text, err)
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
	for number := range byte(36) {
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
		{"VALKEY082" + unknown + unsummed, "this release cannot read"},
		{string(sealed("REDIS0020\xf0" + key)), "a record of the unknown kind 240"},
		{string(sealed("REDIS0015\x20\x01k\x07\x01v")), "the unknown template 7"},
		{string(sealed("REDIS0015\xf2\x00\x01\x01a\xf2\x00\x01\x01b")), "the template 0 comes twice"},
		{string(sealed("REDIS0015\xf2\x07\x01\x01a\x1e\x01k" + twoValues)), "does not fit its template"},
		{string(sealed("REDIS0015\xf2\x07\x03\x01a\x01b\x01c\x1e\x01k" + twoValues)), "does not fit its template"},
		{"VCS\x01\x01\x00\x01\x04\x22\x4d\x18", "rdbcompression"},
		{"VALKEY080" + unknown + unsummed, "it is corrupt"},
		{strings.Replace(string(sealed("REDIS0020"+key)), key, unknown, 1), "it is corrupt"},
	} {
		_, err := readAll([]byte(c.file), 100)
		if (err == nil) != (c.want == "") || (err != nil && !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%q: got %v, want %q", c.file, err, c.want)
		}
	}
}
