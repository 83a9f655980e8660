package command

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// Databases is how many numbered databases there are.
const Databases = 16

// DB is a database's number. A key's shard does not depend on it.
type DB uint8

// ParseDB reads SELECT's argument.
func ParseDB(arg []byte) (DB, error) {
	n, err := parseIntIn(arg, math.MinInt32, math.MaxInt32)
	if err == nil && (n < 0 || n >= Databases) {
		return 0, Errorf("DB index is out of range")
	}
	return DB(n), err
}

// In returns a command that runs another in the database.
func (db DB) In(args Args) Args {
	if db == 0 {
		return args
	}
	return slices.Concat(Args{[]byte("_in"), strconv.AppendUint(nil, uint64(db), 10)}, args)
}

// inDB is "_in db command...".
func inDB(x *request, args Args) (err error) {
	if x.db, err = ParseDB(args[1]); err != nil || Is(args[2], "_in") {
		return errMalformed
	}
	return x.run(lookup(args[2]), args[2:])
}

// scoped makes a SELECT within a command last only as long as the command.
func scoped(run func(*request, Args) error) func(*request, Args) error {
	return func(x *request, args Args) error {
		defer func(db DB) { x.db = db }(x.db)
		return run(x, args)
	}
}

// selectDB is SELECT in a transaction or script.
func selectDB(x *request, args Args) error {
	db, err := ParseDB(args[1])
	if err != nil {
		return err
	}
	x.db = db
	return x.ok()
}

// The replica counts a shard's keys. How many of them are in each database but the first is the sum of
// up to three rows of counts, any of which may be negative. Quick requests share one. The large
// and the long lane each have their own, or a slow request would have to keep all others from making keys.
var countsNames = [eval.Lanes][]byte{eval.Light: {0}, eval.Large: {0, 1}, eval.Long: {0, 2}}

type counts [Databases]int64

func (x *request) countsHead(lane eval.Lane) head {
	return head{hash: rowHash(x.Span.Lo), class: sharedRows, name: countsNames[lane]}
}

// loadCounts returns a lane's row, and adds it to a sum.
func (x *request) loadCounts(lane eval.Lane, sum *counts) head {
	h := x.countsHead(lane)
	_ = x.read(&h) // a row that cannot be read counts nothing
	r := codec.NewReader(h.payload)
	for db := range sum {
		sum[db] += int64(r.Uint())
	}
	return h
}

func (x *request) loadAllCounts() (heads []head, sum counts) {
	for lane := eval.Light; lane < eval.Lanes; lane++ {
		heads = append(heads, x.loadCounts(lane, &sum))
	}
	return heads, sum
}

func (x *request) addKeys(db DB, n int64) {
	if x.AddedKeys += n; db == 0 || n == 0 || x.sharing != nil { // a transaction's keys are counted when it commits
		return
	}
	if x.count(db, n); x.Keys+x.AddedKeys == 0 {
		x.clearCounts()
	}
}

func (x *request) count(db DB, n int64) {
	var own counts
	h := x.loadCounts(x.counter, &own)
	if own[db] += n; own == (counts{}) {
		x.removeHead(&h)
		return
	}
	h.kind, h.payload = stringKind, nil
	for _, count := range own {
		h.payload = codec.AppendUints(h.payload, uint64(count))
	}
	stored, added := x.StoredBytes, x.AddedBytes
	x.putHead(&h)
	if x.StoredBytes = stored; n < 0 { // a removal brings this too
		x.ExcusedBytes += max(x.AddedBytes-added, 0)
	}
}

// clearCounts removes the rows of counts if they cancel out.
func (x *request) clearCounts() {
	heads, sum := x.loadAllCounts()
	for i := range heads {
		if heads[i].exists() && sum == (counts{}) {
			x.removeHead(&heads[i])
		}
	}
}

// storedKeys counts each database's keys, with those that have expired and are not yet swept.
func (x *request) storedKeys() (c Census) {
	_, sum := x.loadAllCounts()
	c[0].Keys = x.Keys + x.AddedKeys
	for db := 1; db < Databases; db++ {
		c[db].Keys = sum[db]
		c[0].Keys -= sum[db]
	}
	return c
}

var errSameKey = Errorf("source and destination objects are the same")

// loadBoth loads a key of this database, and the place that it is to go to.
func (x *request) loadBoth(source []byte, db DB, destination []byte) (from, to head, err error) {
	if from, err = x.load(source); err == nil {
		to, err = x.loadIn(db, destination)
	}
	return from, to, err
}

// transfer gives one head's value and rows to another of the same hash.
func (x *request) transfer(from, to *head) {
	to.record = from.record
	x.save(to)
	x.removeHead(from)
}

func moveKey(x *request, args Args) error {
	db, err := ParseDB(args[2])
	if err != nil {
		return err
	}
	if db == x.db {
		return errSameKey
	}
	from, to, err := x.loadBoth(args[1], db, args[1])
	if err != nil {
		return err
	}
	moved := from.exists() && !to.exists()
	if moved {
		x.transfer(&from, &to)
	}
	return x.boolean(moved)
}

func copyKey(x *request, args Args) (err error) {
	db, replace := x.db, false
	for rest := args[3:]; len(rest) > 0; rest = rest[1:] {
		switch {
		case Is(rest[0], "replace"):
			replace = true
		case Is(rest[0], "db") && len(rest) > 1:
			rest = rest[1:]
			if db, err = ParseDB(rest[0]); err != nil {
				return err
			}
		default:
			return ErrSyntax
		}
	}
	if db == x.db && bytes.Equal(args[1], args[2]) {
		return errSameKey
	}
	from, to, err := x.loadBoth(args[1], db, args[2])
	if err != nil {
		return err
	}
	if !from.exists() || (to.exists() && !replace) {
		return x.integer(0)
	}
	_ = x.integer(1)
	return x.copyValue(&from, &to)
}

// copyValue gives one head a copy of another's value and rows.
func (x *request) copyValue(from, to *head) error {
	if to.record = from.record; to.kind == stringKind {
		x.save(to)
		return nil
	}
	c := x.collectionOf(from, from.kind.family())
	c.copyTo(to)
	return c.commit()
}
