package conn

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// tags are the hashes of the hash tags of a command's or a transaction's keys.
type tags struct {
	hash uint64
	set  bool
	// others is empty if all keys share a tag. It may have a tag several times.
	others []uint64
}

func (t *tags) add(spec *command.Spec, args command.Args) {
	keys, step := spec.KeysIn(args)
	for i := 0; i < len(keys); i += step {
		if hash := cluster.Hash(keys[i]); !t.set {
			t.hash, t.set = hash, true
		} else if hash != t.hash {
			t.others = append(t.others, hash)
		}
	}
}

// first returns the first key's. Commands without keys all get the same one.
func (t *tags) first() uint64 {
	if !t.set {
		return cluster.Hash(nil)
	}
	return t.hash
}
