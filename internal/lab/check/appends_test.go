package check

import (
	"strings"
	"testing"
)

// appendsOf reads calls such as "APPEND a 1,;GET b=2 nil". One without replies has an unknown outcome.
// A leading ">" has it follow the call before on its connection, and "|" has it begin after all before it have ended.
func appendsOf(calls ...string) (history []*Transaction) {
	var clock int64
	for _, text := range calls {
		call := &Transaction{Outcome: Unknown}
		switch text[0] {
		case '>':
			call.Follows = history[len(history)-1:]
		case '|':
			clock += 2
		}
		commands, replies, answered := strings.Cut(strings.TrimLeft(text, ">|"), "=")
		for command := range strings.SplitSeq(commands, ";") {
			call.Commands = append(call.Commands, strings.Fields(command))
		}
		if answered {
			call.Outcome, call.Reply = Done, strings.Fields(replies)
		}
		call.Called, call.Returned = clock, clock+1
		history = append(history, call)
	}
	return history
}

func TestAppends(t *testing.T) {
	for name, c := range map[string]struct {
		calls []string
		why   string
	}{
		"pipelines in order":      {[]string{"APPEND a 1,=2", ">APPEND b 2,=4", "APPEND b 3,=2", ">APPEND a 4,=4", "|GET a;GET b=1,4, 3,2,"}, ""},
		"a write that lands late": {[]string{"APPEND a 1,", "|APPEND a 2,=2", "|GET a=2,1,"}, ""},
		"writes that nobody read": {[]string{"GET a=nil", "|APPEND a 1,=2"}, ""},
		"crossed pipelines":       {[]string{"APPEND a 1,=4", ">APPEND b 2,=2", "APPEND b 3,=4", ">APPEND a 4,=2", "|GET a;GET b=4,1, 2,3,"}, "no order"},
		"unanswered and swapped":  {[]string{"APPEND a 1,", ">APPEND a 2,", "|GET a=2,1,"}, "no order"},
		"a read ahead of a write": {[]string{"APPEND a 1,=2", ">APPEND b 2,=2", "GET b=2,", ">GET a=nil", "|GET a;GET b=1, 2,"}, "no order"},
		"a stale read":            {[]string{"APPEND a 1,=2", "|GET a=nil", "|GET a=1,"}, "no order"},
		"half a transaction seen": {[]string{"APPEND a 1,;APPEND b 2,=2 2", "MGET a b=1, nil", "|GET a;GET b=1, 2,"}, "no order"},
		"unanswered and doubled":  {[]string{"APPEND a 1,", "APPEND a 2,", "|GET a=1,1,"}, "twice"},
		"a refused write":         {[]string{"GET a=1,"}, "refused"},
		"a wrong reply":           {[]string{"APPEND a 1,", "APPEND a 2,=2", "|GET a=1,2,"}, "against its reply"},
		"a lost write":            {[]string{"APPEND a 1,=2", "|GET a=nil"}, "no order"},
		"half a transaction":      {[]string{"APPEND a 1,;APPEND b 2,", "|GET a;GET b=1, nil"}, "no order"},
		"a read of what went":     {[]string{"APPEND a 1,", "APPEND a 2,", "GET a=1,", "|GET a=2,"}, "did not keep"},
	} {
		why := ""
		if err := Appends(appendsOf(c.calls...)); err != nil {
			why = err.Why
		}
		if (why == "") != (c.why == "") || !strings.Contains(why, c.why) {
			t.Errorf("%s: %q, want %q", name, why, c.why)
		}
	}
}
