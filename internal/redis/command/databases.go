package command

import (
	"bytes"
	"math"
	"slices"
	"strconv"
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
	x.enter(from.hash)
	by := timeAt(x, to.hash) - x.Now
	to.record = from.record
	to.expiry = shifted(from.expiry, by)
	if to.kind == stringKind {
		x.save(to)
		return nil
	}
	c := x.collectionOf(from, from.kind.family())
	if by != 0 && (from.kind == timedHash || from.kind == streamKind) {
		return c.copyAcross(to, by)
	}
	c.copyTo(to)
	return c.commit()
}
