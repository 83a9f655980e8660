package rdb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
)

const readBufferBytes = 1 << 20

// Reader goes through a file's keys.
type Reader struct {
	decoder
	// Saved is when the file was made, in seconds since 1970. OfCluster means that it says that it is one shard of a cluster.
	// Both are zero unless it has told, which it does before its first key.
	Saved     int64
	OfCluster bool

	settings int
	size     int64
	version  int
	db       uint64
}

var headerPattern = regexp.MustCompile(`^(?:REDIS(\d{4})|VALKEY(\d{3}))`)

// A server ends a transfer with a mark, which redis-cli cannot cut off when it writes to a pipe.
const transferMarkLen = 40

var transferMark = regexp.MustCompile(fmt.Sprintf(`^[0-9a-f]{%d}$`, transferMarkLen))

// mistakes are the starts of files that people take for an RDB file.
var mistakes = []struct{ start, advice string }{
	{"\x1f\x8b", "it is compressed with gzip: unpack it first, with gunzip"},
	{"\x28\xb5\x2f\xfd", "it is compressed with Zstandard: unpack it first, with unzstd"},
	{"\xfd7zXZ", "it is compressed with xz: unpack it first, with unxz"},
	{"BZh", "it is compressed with bzip2: unpack it first, with bunzip2"},
	{"PK\x03\x04", "it is a zip archive: unpack it first, with unzip"},
	{"VCS", "it is compressed as a whole by Valkey: run CONFIG SET rdbcompression yes there, and take a new snapshot"},
	{"*", "it is a log of commands (AOF), not an RDB file: load it into a server, and run SAVE"},
	{"file ", "it is the manifest of a log of commands (AOF), not an RDB file: load that into a server, and run SAVE"},
}

// NewReader starts on a file of some size. It never holds a string of over limit bytes.
func NewReader(file io.Reader, size int64, limit int) (*Reader, error) {
	r := &Reader{size: size}
	r.input = input{source: file, buffer: make([]byte, 0, min(size, readBufferBytes)), left: size, limit: uint64(limit)}
	header := make([]byte, min(size, headerLen))
	if r.input.read(header); r.err != nil {
		return nil, r.err
	}
	if m := headerPattern.FindSubmatch(header); m != nil {
		r.version, _ = strconv.Atoi(string(m[1]) + string(m[2]))
		r.dialect = dialectOf(r.version)
		return r, nil
	}
	for _, m := range mistakes {
		if bytes.HasPrefix(header, []byte(m.start)) {
			return nil, errors.New(m.advice)
		}
	}
	if size == 0 {
		return nil, errors.New("it is empty")
	}
	return nil, fmt.Errorf("it is not an RDB file, which starts with REDIS or VALKEY and a version: it starts with %q", header)
}

func dialectOf(version int) Dialect {
	if version >= valkeyVersion {
		return Valkey
	}
	return Redis
}

// Offset is how many bytes have been read.
func (r *Reader) Offset() int64 { return r.size - r.left }

// Checksum covers the bytes that have been read, but for the file's own checksum.
func (r *Reader) Checksum() uint64 { return r.sum }

// Next returns the next key, passing over what is unread of the last. It returns io.EOF
// at the end of a whole file. Until then, nothing has been checked against the checksum.
func (r *Reader) Next() (Key, error) {
	key, err := r.nextKey()
	if reason, unreadable := errors.AsType[corruption](err); unreadable && r.undamaged() {
		r.err = fmt.Errorf("%w: %s. It has RDB version %d, and this release reads the files of %s", ErrTooNew, string(reason), r.version, knownServers)
		return key, r.err
	}
	return key, err
}

// undamaged reports whether a file that cannot be parsed is still as its server wrote it. It goes by the
// checksum, or without one by the version. It reads the rest of the file, but leaves Offset and the error.
func (r *Reader) undamaged() bool {
	rest := r.input
	if rest.err = nil; rest.left < checksumLen {
		return false
	}
	rest.skip(uint64(rest.left - checksumLen))
	sum := checksum(rest.sum, rest.buffer[:rest.next])
	if stored := uint64(rest.little(checksumLen)); stored == sum || rest.err != nil {
		return rest.err == nil
	} else if stored != 0 {
		return false
	}
	return r.version > newestValkeyVersion || (r.dialect == Redis && r.version > newestRedisVersion)
}

// Functions is the What of a Key that stands for no key.
const Functions = "a library of functions"

// ErrLogBase means that a file is only the first part of an append-only log.
var ErrLogBase = errors.New("it is the base of a log of commands (AOF), and lacks every write since that log was last rewritten: " +
	"take a snapshot with redis-cli --rdb, or start a server on the whole log and run SAVE")

// setting notes where a file is from. It refuses the first part of a log of commands, which is an RDB file but for this.
func (r *Reader) setting(name, value string) {
	if (name == "aof-base" || name == "aof-preamble") && value != "0" {
		r.fail(ErrLogBase)
	} else if name == "ctime" {
		r.Saved, _ = strconv.ParseInt(value, 10, 64)
	}
	r.settings++
	r.OfCluster = r.OfCluster || name == "slot-info"
}

// OfServer reports whether a server wrote the file. Since before commonVersion each gives its settings, and an export gives none.
func (r *Reader) OfServer() bool { return r.settings > 0 || r.OfCluster || r.version < commonVersion }

func (r *Reader) nextKey() (Key, error) {
	if r.encoding.read != nil {
		_ = r.members(func(Member) error { return nil }) // an error that matters stays in r.err
	}
	var key Key
	for r.err == nil {
		r.tooLong = false
		switch op := r.byte(); op {
		case opSelect:
			r.db = r.length()
		case opExpiryMillis:
			key.Expiry = max(r.little(8), 1)
		case opExpirySeconds:
			key.Expiry = max(r.little(4)*1000, 1)
		case opAux:
			r.setting(string(r.string()), string(r.string()))
		case opFrequency:
			r.skip(1)
		case opIdle:
			r.skipLengths(1)
		case opResize:
			r.skipLengths(2)
		case opSlotInfo:
			r.OfCluster = true
			r.skipLengths(3)
		case opModuleAux:
			r.skipModule()
		case opFunction:
			firstLine, _, _ := bytes.Cut(r.string(), []byte("\n"))
			return Key{Name: firstLine, Type: Foreign, What: Functions}, r.err
		case opNoEviction: // which holds for every key here
		case opTemplate:
			r.readTemplate()
		case opEnd:
			r.end()
		default:
			return r.key(op, key)
		}
	}
	return Key{}, r.err
}

func (r *Reader) key(number byte, key Key) (Key, error) {
	if number == opSlotImport && r.dialect == Valkey {
		return key, errors.New("it was saved while its server was taking over slots from another, so it may have stale copies of their keys: " +
			"wait until the resharding has ended, and take a new snapshot")
	}
	if number >= firstOp {
		r.corrupt("it has a record of the unknown kind %d", number)
		return key, r.err
	}
	known := r.expect(number)
	key.DB, key.Type, key.Name = r.db, r.Type, r.string()
	switch {
	case !known:
		r.err = corruption(fmt.Sprintf("the key %.128q has the unknown type %d", key.Name, number))
	case number == typeModule:
		key.What = "a module's value"
	case number == typeRedisArray:
		key.What = "an array"
	case number == typeRedisTimedSetListpack || number == typeRedisTimedSet:
		key.What = "a set whose members expire"
	}
	return key, r.err
}

// Members visits the members of the key that Next returned, which may be kept. It may be
// called once for a key, and not for a Foreign one. An error from visit ends all reading.
func (r *Reader) Members(visit func(Member) error) error { return r.members(visit) }

func (r *Reader) end() {
	sum := checksum(r.sum, r.buffer[:r.next])
	if r.version >= checksumVersion {
		// A server with "rdbchecksum no" writes zero.
		if stored := uint64(r.little(checksumLen)); stored != 0 && stored != sum {
			r.fail(ErrChecksum)
		}
	}
	extra, mark := r.left, make([]byte, min(r.left, transferMarkLen+1))
	if r.input.read(mark); extra > 0 && !transferMark.Match(mark) {
		r.fail(fmt.Errorf("%d bytes follow its end, as in a log of commands (AOF) or in files joined together", extra))
	}
	r.sum = sum
	r.fail(io.EOF)
}
