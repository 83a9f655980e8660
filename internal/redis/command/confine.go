package command

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A script's rights are a line that its gateway puts before the source: the mark, the user and its rules. So they go wherever
// the script is run, by whatever way. Only the first such line counts. A second does not compile, and in
// an earlier release nor does the first. journal/users.md has the options.

const (
	rightsMark = "#!rights "
	// maxKnownRights bounds those that an evaluator keeps parsed.
	maxKnownRights = 64

	scriptDenied = "ERR ACL failure in script: "
)

// Header returns what Confine adds. It is empty if the user's scripts may do anything.
func (r *Rights) Header() string { return r.header }

// Confine returns the source of a script that can do no more than the user.
func (r *Rights) Confine(source []byte) []byte {
	if r.header == "" {
		return source
	}
	return slices.Concat([]byte(r.header), source)
}

// Recheck is Check for a transaction's commands, which earlier rights allowed. It encodes them anew, as these would have queued them, and returns the first denial.
// SHAs has the word of each that was sent as an EVALSHA, by its place.
func (r *Rights) Recheck(earlier *Rights, commands [][]byte, shas map[int]string) (anew Sources, denial *Denial) {
	var queued Sources
	for i, encoded := range commands {
		args, _, _ := queued.read(encoded, nil)
		sent := slices.Clone(args)
		if at := sourceAt(args); at > 0 {
			sent[at] = args[at][len(earlier.header):]
			args[at] = r.Confine(sent[at])
			if sha, ok := shas[i]; ok {
				sent[at-1], sent[at] = slices.Concat([]byte("evalsha"), args[at-1][len("eval"):]), []byte(sha)
			}
		}
		commands[i], denial = anew.Encode(args), cmp.Or(denial, r.Check(Lookup(sent[0]), sent))
	}
	return anew, denial
}

// ScriptDenial returns what ended a script, if its reply says that that was a lack of rights. It does not name a key or channel.
func (r *Rights) ScriptDenial(reply []byte) *Denial {
	text, ok := bytes.CutPrefix(reply, []byte("-"+scriptDenied))
	if !ok {
		return nil
	}
	for _, reason := range []string{"key", "channel"} {
		if d := (&Denial{User: r.user, Reason: reason}); bytes.HasPrefix(text, []byte(d.text())) {
			return d
		}
	}
	_, text, _ = bytes.Cut(text, []byte("to run the '"))
	name, _, _ := bytes.Cut(text, []byte("'"))
	return &Denial{r.user, "command", string(name)}
}

// cutRights is the opposite of Confine. The header is nil if there is none.
func cutRights(script []byte) (header, source []byte) {
	if !bytes.HasPrefix(script, []byte(rightsMark)) {
		return nil, script
	}
	header, source, _ = bytes.Cut(script, []byte("\n"))
	return header, source
}

// knownRights are an evaluator's, by header.
type knownRights map[string]*Rights

var unconfined = &Rights{unlimited: true}

// open parts a script's rights from its source.
func (k *knownRights) open(script []byte) (rights *Rights, source []byte, err error) {
	header, source := cutRights(script)
	if header == nil {
		return unconfined, source, nil
	} else if rights = (*k)[string(header)]; rights != nil {
		return rights, source, nil
	} else if len(header) > 2*MaxRulesBytes {
		return nil, nil, ErrMalformed
	}
	var rules Rules
	user, words, _ := strings.Cut(string(header[len(rightsMark):]), " ")
	for word := range strings.FieldsSeq(words) {
		if err = rules.Add(word); err != nil {
			return nil, nil, Errorf("this node cannot read the script's rights: %v", err)
		}
	}
	if rights, err = rules.Of(user); err != nil {
		return nil, nil, ErrMalformed
	}
	if len(*k)%maxKnownRights == 0 {
		*k = knownRights{}
	}
	(*k)[string(header)] = rights
	return rights, source, nil
}

// checkInScript is Check with a script's error.
func (r *Rights) checkInScript(spec *Spec, args Args) error {
	if denial := r.Check(spec, args); denial != nil {
		return resp.Error(scriptDenied + denial.text())
	}
	return nil
}

// answerCheck is redis.acl_check_cmd.
func (r *Rights) answerCheck(args Args) []byte {
	switch spec, err := Find(args); {
	case spec == nil:
		return resp.AppendError(nil, Errorf("Invalid command passed to server.acl_check_cmd()"))
	case err != nil:
		return resp.AppendError(nil, err)
	default:
		return resp.AppendInt(nil, int64(codec.Flag(r.Check(spec, args) == nil)))
	}
}
