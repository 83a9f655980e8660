package command

import (
	"cmp"
	"crypto/sha1"
	"errors"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/scripting"
)

// These take about as long as touching a row: so many of a script's steps, and so
// many bytes of its source, which must be looked up and now and then compiled.
const stepsPerWork, sourceBytesPerWork = 128, 64

// LoadScript checks a script and stores it, hidden from users, for all gateways.
func (k Keyspace) LoadScript(source []byte) (sha string, err error) {
	sha = scripting.SHA(source)
	_, err = k.Ask(cluster.Point(cluster.Hash([]byte(sha))), true, Args{[]byte("_load"), source})
	return sha, err
}

// Script returns a stored script, or nil.
func (k Keyspace) Script(sha string) ([]byte, error) {
	if len(sha) != 2*sha1.Size {
		return nil, nil
	}
	v, err := k.Ask(cluster.Point(cluster.Hash([]byte(sha))), false, Words("_script", sha))
	if v.Kind != resp.Bulk {
		return nil, err
	}
	return v.Text, err
}

// putScript is "_load source".
func putScript(x *Request, args Args) error {
	x.Work += len(args[1]) / sourceBytesPerWork
	if err := x.engine().Check(args[1]); err != nil {
		return err
	}
	h, err := x.LoadRow(keyspace.ScriptRows, []byte(scripting.SHA(args[1])))
	if err != nil {
		return err
	}
	if !h.Exists() {
		x.replace(&h, args[1])
	}
	return x.OK()
}

// getScript is "_script sha".
func getScript(x *Request, args Args) error {
	h, err := x.LoadRow(keyspace.ScriptRows, args[1])
	if err != nil {
		return err
	}
	return get(x, h, nil)
}

// unknownScript is EVALSHA, which reaches a shard only if the gateway found no source.
func unknownScript(*Request, Args) error { return errNoScript }

const errNoScript resp.Error = "NOSCRIPT No matching script."

func (x *Request) engine() scripting.Engine {
	if x.scripts == nil {
		x.scripts = x.newEngine()
	}
	return x.scripts
}

func evalScript(mayWrite bool) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		args, turn := CutTurn(args)
		keys, rest, err := scriptArgs(args)
		if err != nil {
			return err
		}
		x.Work += len(args[1]) / sourceBytesPerWork
		if err := x.Exceeded(); err != nil {
			return err
		}
		rights, source, err := x.rights.open(args[1])
		if err != nil {
			return err
		}
		x.instant = 0 // each script of a transaction has its own
		if !x.reachesEveryTag() {
			x.Tie(keys)
			defer x.Untie()
		}
		start, proto, trial := len(x.Out), x.proto, rehearsal{}
		var publisher *Publisher
		var refusal error // fails the script, even if that catches it
		reply, steps, err := x.engine().Run(scripting.Run{
			Source: source, Keys: keys, Args: rest, Proto: proto, Random: x.Random(), ReadOnly: !mayWrite, Light: x.Lane < eval.Long,
			Call: func(call scripting.Command) []byte {
				if call.OnlyCheck {
					return rights.answerCheck(call.Args)
				}
				x.Out, x.proto = x.Out[:start], call.Proto
				spec, err := findForScript(call.Args, !call.NoWrites, rights)
				if err = cmp.Or(refusal, err, x.Exceeded()); err != nil {
					if resp.IsRefusal(err) {
						refusal = err
					}
					return resp.AppendError(nil, err)
				}
				if turn != nil && spec.Publishes() {
					if publisher == nil {
						publisher = turn.publisher()
					}
					call.Args = publisher.WithTurn(call.Args, 0)
				}
				if err := try(x, spec, call.Args); x.failsWhole(err) {
					refusal = err
				}
				if x.image() != nil {
					return trial.follow(x, loopStep{spec, call.Args}, x.Out[start:])
				}
				return x.Out[start:]
			},
		})
		if err != nil {
			trial.finish(x, keys)
		} else if len(reply) > MaxReplyBytes { // before it is copied
			reply, err = nil, ErrReplySize
		}
		x.Out, x.proto = append(x.Out[:start], reply...), proto
		x.Work += steps / stepsPerWork
		if errors.Is(err, scripting.ErrNotLight) {
			return x.NeedLane(eval.Long)
		} else if refusal != nil {
			return resp.Refusal(refusal.Error() + " script: " + scripting.SHA(source))
		}
		return err
	}
}

// findForScript is Find, for a script.
func findForScript(args Args, mayWrite bool, rights *Rights) (*Spec, error) {
	spec, err := FindAsSent(args)
	switch {
	case spec == nil:
		return nil, Errorf("Unknown command called from script ('%.128s')", args[0])
	case miscounted(spec, args):
		return nil, Errorf("Wrong number of args calling command from script")
	case err != nil:
		return nil, err
	case !spec.OnShard() || spec.Has(Script) || spec.Group == "transactions":
		return nil, Errorf("This command is not allowed from script")
	case spec.Has(Write) && !mayWrite:
		return nil, Errorf("Write commands are not allowed from read-only scripts.")
	}
	return spec, rights.checkInScript(spec, args)
}

// miscounted reports whether a command, or its subcommand, has the wrong number of words.
func miscounted(spec *Spec, args Args) bool {
	if !fitsArity(args, spec.Arity) {
		return true
	}
	switch spec.Name {
	case "object":
		return !fitsArity(args, objectArity[strings.ToLower(string(args[1]))])
	case "xgroup":
		return !fitsArity(args, xgroupArity[strings.ToLower(string(args[1]))])
	case "xinfo":
		return !fitsArity(args, xinfoArity[strings.ToLower(string(args[1]))])
	case "memory":
		return !fitsArity(args, memoryArity[strings.ToLower(string(args[1]))])
	}
	return false
}
