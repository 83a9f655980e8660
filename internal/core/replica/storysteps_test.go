package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var stepKinds = map[string]wire.StepKind{
	"prepare": wire.Prepare, "decide": wire.Decide, "commit": wire.Commit, "release": wire.Release,
	"forget": wire.Forget, "ask": wire.Ask, "abort": wire.Abort,
}

// parseStep returns nil if the words are no step.
func (w *world) parseStep(words []string) *wire.Step {
	if stepKinds[words[0]] == 0 {
		return nil
	}
	n := uint64(w.number(words[1][1:]))
	s := &wire.Step{
		Kind: stepKinds[words[0]], ID: wire.TxnID{Session: uint64(words[1][0]), Number: n}, Birth: n,
		Ticket: wire.Ticket(uint64(storyEpoch.Add(time.Hour))<<20 | n), Patience: 2 * time.Second, Shards: []cluster.ShardID{1},
	}
	if words[1][0] == 'P' {
		s.Home = 1
	}
	if words = words[2:]; len(words) > 0 {
		if s.Alone = words[0] == "alone"; s.Alone {
			words = words[1:]
		}
		var share command.Share
		share.Add(0, command.Words(words...))
		s.Body = share.PrepareBody(resp.RESP2)
	}
	return s
}

func stepReplyText(reply wire.StepReply) string {
	text := []string{"unsupported", "done", "declined", "conflict", "aborted", "repeated"}[reply.Outcome]
	if values, _ := command.Replies(reply.Body); len(values) == 2 {
		text += fmt.Sprintf(", %.20s", values[1])
	}
	return text
}

func (w *world) showErrands(m *machine) {
	var texts []string
	for _, e := range m.host.Serving.Errands() {
		s := wire.DecodeStep(e.Step)
		for name, kind := range stepKinds {
			if kind == s.Kind {
				texts = append(texts, fmt.Sprintf("%s %c%d to shard %d", name, rune(s.ID.Session), s.ID.Number, e.To))
			}
		}
	}
	slices.Sort(texts)
	w.say("errands of %s: [%s]", m.Addr, strings.Join(slices.Compact(texts), "; "))
}
