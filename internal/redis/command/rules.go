package command

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MaxRulesBytes bounds a user's rules, which travel with each of its scripts.
const MaxRulesBytes = 16 << 10

var (
	errRule        = errors.New("syntax error")
	errRuleName    = errors.New("unknown command or category name in ACL")
	errRuleDBs     = errors.New("rights cannot be limited to some databases: remove db= and resetdbs, and limit the keys instead")
	errRuleTooLate = errors.New("a pattern after * has no effect: put resetkeys or resetchannels before it")
)

// Rules gathers the words of Redis's ACL syntax that are about commands, keys and channels. Its zero value allows nothing.
type Rules struct {
	// selectors has the user's own rules, and then each group in brackets.
	selectors []selector
	nested    bool
	text      []byte
}

// Nested reports whether a bracket is open.
func (r *Rules) Nested() bool { return r.nested }

// Add takes the next word. An error does not repeat it, since it may be a mistyped password.
func (r *Rules) Add(word string) error {
	// The rules travel to nodes, which may run a release that knows fewer names. So the absent ones stay behind.
	rule := strings.TrimSuffix(strings.TrimPrefix(word, "("), ")")
	if isAbsent(rule) {
		word = strings.Replace(word, rule, "", 1)
	}
	r.text = append(append(r.text, ' '), word...)
	if len(r.text) > MaxRulesBytes {
		return fmt.Errorf("a user's rules may have at most %d bytes", MaxRulesBytes)
	}
	if r.selectors == nil {
		r.selectors = []selector{newSelector()}
	}
	if rest, opens := strings.CutPrefix(word, "("); opens && !r.nested {
		word, r.nested, r.selectors = rest, true, append(r.selectors, newSelector())
	}
	if !r.nested {
		return r.selectors[0].add(word)
	}
	word, closes := strings.CutSuffix(word, ")")
	r.nested = !closes
	return r.selectors[len(r.selectors)-1].add(word)
}

// Of ends the rules, and returns them as a user's rights.
func (r *Rules) Of(user string) (*Rights, error) {
	if r.nested {
		return nil, errors.New("a bracket is not closed")
	} else if r.selectors == nil {
		r.selectors = []selector{newSelector()}
	}
	rights, own := &Rights{user: user, selectors: r.selectors, acts: allActs()}, &r.selectors[0]
	anyData := own.everyKey == toBoth && own.everyChannel
	rights.unlimited = anyData && !slices.Contains(own.allowed[1:], false)
	for i, a := range rights.acts[1:] {
		if !anyData || (!own.allowed[1+i] && a.spec.OnShard()) {
			rights.header = fmt.Sprintf("%s%s%s\n", rightsMark, user, r.text)
			break
		}
	}
	return rights, nil
}

func newSelector() selector {
	return selector{allowed: make([]bool, len(allActs())), firstWords: map[uint16][]string{}, commandRules: []string{"-@all"}}
}

func (s *selector) add(word string) error {
	switch lower := strings.ToLower(word); {
	case word == "" || lower == "alldbs":
	case lower == "resetdbs" || strings.HasPrefix(lower, "db="):
		return errRuleDBs
	case lower == "allkeys":
		return s.add("~*")
	case lower == "allchannels":
		return s.add("&*")
	case lower == "allcommands":
		return s.add("+@all")
	case lower == "nocommands":
		return s.add("-@all")
	case lower == "resetkeys":
		s.keys, s.everyKey = nil, 0
	case lower == "resetchannels":
		s.channels, s.everyChannel = nil, false
	case word == "&*":
		s.channels, s.everyChannel = nil, true
	case word[0] == '&' && s.everyChannel:
		return errRuleTooLate
	case word[0] == '&':
		s.channels = append(s.channels, []byte(word[1:]))
	case word[0] == '+' || word[0] == '-':
		return s.addCommands(lower)
	default:
		return s.addKeys(word)
	}
	return nil
}

func (s *selector) addKeys(word string) error {
	letters, glob, found := strings.Cut(word, "~")
	gives := map[string]access{"": toBoth, "%R": toRead, "%W": toWrite, "%RW": toBoth, "%WR": toBoth}[strings.ToUpper(letters)]
	switch {
	case !found || gives == 0:
		return errRule
	case glob == "*":
		s.everyKey |= gives
	case s.everyKey == toBoth:
		return errRuleTooLate
	}
	if s.everyKey == toBoth {
		s.keys = []keyPattern{{[]byte("*"), toBoth, 0}}
	} else if i := slices.IndexFunc(s.keys, func(p keyPattern) bool { return string(p.glob) == glob }); i >= 0 {
		s.keys[i].gives |= gives
	} else {
		s.keys = append(s.keys, keyPattern{[]byte(glob), gives, strings.IndexAny(glob+"*", `*?[\`)})
	}
	return nil
}

func (s *selector) addCommands(rule string) error {
	allows, name := rule[0] == '+', rule[1:]
	category, isCategory := strings.CutPrefix(name, "@")
	known := isCategory && slices.Contains(Categories(), category)
	for i, a := range allActs()[1:] {
		if name == "@all" || name == a.name || name == a.spec.Name || (isCategory && slices.Contains(a.categories, category)) {
			s.allowed[1+i], known = allows, true
			delete(s.firstWords, uint16(1+i))
		}
	}
	if !known { // it may allow a command with one first argument, as in +select|0
		command, first, _ := strings.Cut(name, "|")
		spec := Lookup([]byte(command))
		if !allows || spec == nil || subcommands[command] != "" || first == "" || strings.Contains(first, "|") {
			return errRuleName
		}
		s.firstWords[spec.Number] = append(s.firstWords[spec.Number], first)
	}
	s.commandRules = append(slices.DeleteFunc(s.commandRules, func(earlier string) bool {
		return name == "@all" || earlier[1:] == name || strings.HasPrefix(earlier[1:], name+"|")
	}), rule)
	return nil
}

// String returns the rules as ACL LIST shows them.
func (r *Rights) String() string {
	text := r.selectors[0].String()
	for i := range r.selectors[1:] {
		text += " (" + r.selectors[1+i].String() + ")"
	}
	return text
}

func (s *selector) String() string {
	var words []string
	for _, p := range s.keys {
		words = append(words, [...]string{toRead: "%R~", toWrite: "%W~", toBoth: "~"}[p.gives]+string(p.glob))
	}
	if s.everyChannel {
		words = append(words, "&*")
	} else {
		words = append(words, "resetchannels")
	}
	for _, glob := range s.channels {
		words = append(words, "&"+string(glob))
	}
	return strings.Join(append(words, s.commandRules...), " ")
}
