// Package scripting is the contract between the commands and the Lua interpreter.
// It lets a program that only sends commands, such as a client, leave the interpreter out.
package scripting

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"math/rand/v2"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Engine runs scripts, one at a time.
type Engine interface {
	// Check says why a script cannot be compiled.
	Check(source []byte) error
	// Run returns a script's reply, and the steps that it took.
	Run(run Run) (reply []byte, steps int, err error)
}

// ErrNotLight says that a Light run was given up. Without Light it may succeed.
var ErrNotLight = errors.New("the script needs its full limits")

// SHA returns the name by which EVALSHA knows a script.
func SHA(source []byte) string {
	sum := sha1.Sum(source)
	return hex.EncodeToString(sum[:])
}

// Run is one call of a script.
type Run struct {
	Source     []byte
	Keys, Args [][]byte
	Proto      resp.Proto
	Random     *rand.Rand
	// ReadOnly is for EVAL_RO.
	ReadOnly bool
	// Light sets small limits, so that many runs can go on at once.
	Light bool
	// Call runs a command and returns its reply, which need last only until the next call.
	Call func(Command) []byte
}

// Command is what a script asks for with redis.call. Its Args are not used again.
type Command struct {
	Args  [][]byte
	Proto resp.Proto
	// NoWrites says that the run is read-only, or the script has declared itself so.
	NoWrites bool
	// OnlyCheck asks for 1 if the script has the right to run it, and otherwise 0.
	OnlyCheck bool
}
