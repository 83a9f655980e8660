package command

import (
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Subcommand returns the second word in lower case, if it is known and has the right
// arguments. An arity is as in Spec.
func Subcommand(args Args, arities map[string]int) (string, error) {
	name, sub := strings.ToLower(string(args[0])), strings.ToLower(string(args[1]))
	arity, ok := arities[sub]
	if !ok {
		return "", Errorf("unknown subcommand '%.128s'. spotkv supports %s %s", args[1], strings.ToUpper(name), Lookup(args[0]).Syntax)
	}
	if !fitsArity(args, arity) {
		return "", ArityError(name + "|" + sub)
	}
	return sub, nil
}

var (
	objectArity = map[string]int{"encoding": 3, "refcount": 3, "idletime": 3, "freq": 3}
	memoryArity = map[string]int{"usage": -3}
)

// embeddedBytes is the longest string that Redis calls embstr.
const embeddedBytes = 44

func object(x *Request, args Args) error {
	sub, err := Subcommand(args, objectArity)
	if err != nil {
		return err
	}
	h, err := x.Load(args[2])
	switch {
	case err != nil:
		return err
	case !h.Exists():
		return x.null()
	case sub == "refcount":
		return x.Integer(1)
	case sub == "encoding":
		return x.Bulk([]byte(encodingOf(&h)))
	}
	return Errorf("spotkv evicts nothing, and does not track when or how often a key is read")
}

// encodingOf is the nearest of Redis's names: listpack for a collection that lies in one row.
func encodingOf(h *keyspace.Head) string {
	if h.Kind == keyspace.StringKind {
		if _, ok := resp.ParseInt(h.Payload); ok {
			return "int"
		} else if len(h.Payload) <= embeddedBytes {
			return "embstr"
		}
		return "raw"
	}
	switch s, _ := h.DecodeShape(); {
	case h.Kind == keyspace.StreamKind:
		return "stream"
	case s.AllRows() == 0:
		return "listpack"
	case h.Kind == keyspace.ListKind:
		return "quicklist"
	case h.Kind == keyspace.SortedSetKind:
		return "skiplist"
	}
	return "hashtable"
}

// storedBytes is the size of a key's rows, within a few bytes for each node.
func storedBytes(h *keyspace.Head) int64 {
	return int64(h.Size) + h.OwnedBytes()
}

func memory(x *Request, args Args) error {
	if _, err := Subcommand(args, memoryArity); err != nil {
		return err
	}
	for rest := args[3:]; len(rest) > 0; rest = rest[2:] {
		if len(rest) == 1 || !Is(rest[0], "samples") {
			return ErrSyntax
		}
		if n, err := parseInt(rest[1]); err != nil {
			return err
		} else if n < 0 {
			return ErrSyntax
		}
	}
	h, err := x.Load(args[2])
	switch {
	case err != nil:
		return err
	case !h.Exists():
		return x.null()
	}
	return x.Integer(storedBytes(&h))
}

// savedReplicas is how many replicas beside one hold a write by the time it is acknowledged.
const savedReplicas = cluster.ReplicationFactor / 2

func checkTimeout(arg []byte) error {
	if n, ok := resp.ParseInt(arg); !ok {
		return Errorf("timeout is not an integer or out of range")
	} else if n < 0 {
		return Errorf("timeout is negative")
	}
	return nil
}

// wait has nothing to wait for: its reply follows those of the connection's earlier writes.
func wait(x *Request, args Args) error {
	if _, err := parseInt(args[1]); err != nil {
		return err
	}
	_ = x.Integer(savedReplicas)
	return checkTimeout(args[2])
}

func waitAOF(x *Request, args Args) error {
	if _, err := parseIntIn(args[1], 0, 1); err != nil {
		return err
	}
	x.Out = resp.AppendInt(resp.AppendArray(x.Out, 2), 1)
	return wait(x, args[1:])
}
