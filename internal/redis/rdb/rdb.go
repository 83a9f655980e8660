// Package rdb reads and writes the snapshot files of Redis and Valkey, and the
// payloads of DUMP and RESTORE. It holds one member of a key at a time.
package rdb

import (
	"errors"
	"hash/crc64"
)

// Type is what a key holds, whatever its encoding.
type Type byte

// The types. Only a TimedHash has members with an expiry.
const (
	String Type = iota + 1
	List
	Set
	SortedSet
	Hash
	TimedHash
	// Stream has members that are each a StreamItem.
	Stream
	// Foreign is anything else, such as a module's value. It can only be passed over.
	Foreign
)

// Key is all of a key but its members.
type Key struct {
	DB   uint64
	Name []byte
	Type Type
	// Expiry is in milliseconds since 1970, or zero for never.
	Expiry int64
	// What describes a Foreign key, as in "an array".
	What string
}

// Member is a string's value, a list's element, or a member of another collection.
type Member struct {
	// Name is the field or member, or the whole of a string or element.
	Name  []byte
	Value []byte
	Score float64
	// Expiry is as a Key's.
	Expiry int64
}

// Dialect matters because Redis and Valkey gave the same type numbers different
// meanings after they parted.
type Dialect string

// The dialects.
const (
	Valkey Dialect = "valkey"
	Redis  Dialect = "redis"
)

// The reasons why input cannot be read.
var (
	ErrTruncated = errors.New("it is cut short")
	ErrCorrupt   = errors.New("it is corrupt")
	ErrChecksum  = errors.New("it fails its checksum")
	// ErrTooNew is for a file that is not damaged, as far as can be told.
	ErrTooNew = errors.New("it has something that this release cannot read or skip")
	// ErrTooLong is about one key, after which a Reader can go on.
	ErrTooLong = errors.New("it has a value that is too long")
)

const (
	// commonVersion is that of Redis 5 and 6, which every later server reads.
	commonVersion = 9
	// streamVersion is that of Redis 7.2 and Valkey 7, the first to keep all that a stream has.
	streamVersion = 11
	// The first versions in which fields expire. Valkey's own start at valkeyVersion.
	redisVersion, valkeyVersion = 12, 80
	// tightVersion is that of Redis 8.8, the first that was seen to read a stream of TightAge.
	tightVersion = 14
	// The last versions that are known. A later file is read for as long as it has nothing new.
	newestRedisVersion, newestValkeyVersion = 17, 81
	knownServers                            = "Redis 6 to 8.12 (RDB versions 9 to 17) and Valkey 7 to 9.2 (11, 80 and 81), but for bitmaps, rate limiters and path hashes"
	// checksumVersion is the first whose files end with a checksum.
	checksumVersion = 5

	headerLen, checksumLen, timeLen = 9, 8, 8
)

// The byte that starts a key says how its value is encoded.
const (
	typeString         = 0
	typeList           = 1
	typeSet            = 2
	typeTextSortedSet  = 3
	typeHash           = 4
	typeSortedSet      = 5
	typeModule         = 7
	typeListZiplist    = 10
	typeIntset         = 11
	typeSortedZiplist  = 12
	typeHashZiplist    = 13
	typeZiplists       = 14
	typeStream1        = 15
	typeHashListpack   = 16
	typeSortedListpack = 17
	typeListpacks      = 18
	typeStream2        = 19
	typeSetListpack    = 20
	typeStream3        = 21

	typeValkeyTimedHash = 22

	typeRedisTimedHash         = 24
	typeRedisTimedListpack     = 25
	typeRedisStream4           = 26
	typeRedisStream5           = 27
	typeRedisArray             = 28
	typeRedisTemplatedListpack = 30
	typeRedisTemplatedHash     = 32
	typeRedisTimedSetListpack  = 34
	typeRedisTimedSet          = 35
)

// The bytes that start a file's other records.
const (
	// firstOp is below all of them, and far above any type.
	firstOp = 224

	opNoEviction    = 241 // Redis's
	opTemplate      = 242 // Redis's
	opSlotImport    = 243 // Valkey's
	opSlotInfo      = 244
	opFunction      = 245
	opModuleAux     = 247
	opIdle          = 248
	opFrequency     = 249
	opAux           = 250
	opResize        = 251
	opExpiryMillis  = 252
	opExpirySeconds = 253
	opSelect        = 254
	opEnd           = 255
)

var jones = crc64.MakeTable(0x95AC9329AC4BC9B5)

// checksum continues Redis's CRC-64, which unlike Go's inverts nothing.
func checksum(sum uint64, b []byte) uint64 { return ^crc64.Update(^sum, jones, b) }
