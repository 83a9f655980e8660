package command

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// A run gets a stand-in for each standInBytes of its allowance. So a loop that waits for a call's effect ends.
	standInBytes = 32
	// A rehearsal keeps the last loopSteps calls, of up to loopStepBytes each.
	loopSteps, loopStepBytes = 32, 16 << 10
)

// rehearsal helps a script on an image past the rows that it lacks, so that it comes to those of the shard at which it runs.
// Such a run is thrown away, so nothing here can change a result.
type rehearsal struct {
	// steps are the latest calls, which were all on one key, and stuck is what they were when a call last missed a row.
	steps, stuck []loopStep
	// replies has each command's latest that lacked nothing.
	replies map[*Spec][]byte
}

type loopStep struct {
	spec *Spec
	args Args
}

func (s loopStep) key() []byte { return s.args[s.spec.Keys.First] }

// follow takes in a call that has run, and returns the reply for the script. One that has lacked a row gets a stand-in:
// the same command's last reply, which a loop can digest, or else a nil in place of a failure.
func (r *rehearsal) follow(x *Request, step loopStep, reply []byte) []byte {
	if at := step.spec.Keys.First; at > 0 && at < len(step.args) && EncodedLen(step.args) <= loopStepBytes {
		if len(r.steps) == loopSteps || (r.steps != nil && !bytes.Equal(r.steps[0].key(), step.key())) {
			r.steps = nil
		}
		r.steps = append(r.steps, step)
	}
	m := x.image()
	if !m.lacking {
		if m.echoes && len(reply) <= loopStepBytes {
			if r.replies == nil {
				r.replies = map[*Spec][]byte{}
			}
			r.replies[step.spec] = append(r.replies[step.spec][:0], reply...)
		}
		return reply
	}
	standIn := r.replies[step.spec]
	if standIn == nil && resp.Kind(reply[0]) == resp.Failure {
		standIn = x.proto.AppendNil(nil)
	}
	if r.stuck = r.steps; standIn == nil || m.standIns == 0 {
		return reply
	}
	m.standIns--
	return standIn
}

// finish is for a script that has failed all the same. It may have been in a loop over its keys, so the steps are taken on those that are here.
func (r *rehearsal) finish(x *Request, declared Args) {
	before := x.Savepoint()
	for _, key := range declared {
		if r.stuck == nil || !x.image().here.has(KeyRow(DB(x.DB), key)) {
			continue
		}
		for _, step := range r.stuck {
			args := slices.Clone(step.args)
			if args[step.spec.Keys.First] = key; x.Exceeded() == nil {
				x.answer(step.spec, args)
			}
		}
		x.Undo(before)
	}
}
