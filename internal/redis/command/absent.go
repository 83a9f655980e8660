package command

import (
	"regexp"
	"slices"
	"strings"
)

// A users file from Valkey 9 or Redis 8 may name commands that spotkv lacks. A rule about one of them changes nothing,
// since nobody can run it. They are listed so that a misspelt name, which could leave a command allowed, is still refused.

const (
	absentCommands = `asking bgrewriteaof bgsave clusterscan debug failover lastsave lolwut migrate monitor psync replconf
		replicaof save shutdown slaveof swapdb sync trimslots fcall fcall_ro
		delex digest increx lcs substr xackdel xcfgset xdelex xidmprecord xnack
		pfdebug pfselftest
		arcount ardel ardelrange arget argetrange argrep arinfo arinsert arlastitems arlen armget armset arnext arop arring arscan arseek arset
		vadd vcard vdim vemb vgetattr vinfo vismember vlinks vrandmember vrange vrem vsetattr vsim`

	// absentCategories are those of Redis 8 and of its modules.
	absentCategories = `@array @bloom @cms @cuckoo @json @search @tdigest @timeseries @topk`
)

// absentSubcommands has an entry for each command that has subcommands there. All of them also have HELP.
var absentSubcommands = map[string]string{
	"acl":    "deluser dryrun genpass getuser load save setuser",
	"client": "capa getredir import-source no-evict no-touch pause reply trackinginfo unblock unpause",
	"cluster": `addslots addslotsrange bumpepoch cancelslotmigrations count-failure-reports countkeysinslot delslots delslotsrange
		failover flushslot flushslots forget getkeysinslot getslotmigrations links meet migrateslots migration replicate reset
		saveconfig set-config-epoch setslot slot-stats syncslots`,
	"command":    "getkeysandflags",
	"commandlog": "get len reset",
	"config":     "resetstat rewrite",
	"function":   "delete dump flush kill list load restore stats",
	"hotkeys":    "get reset start stop",
	"latency":    "doctor graph histogram history latest reset",
	"memory":     "doctor malloc-stats purge stats",
	"module":     "list load loadex unload",
	"object":     "",
	"pubsub":     "",
	"script":     "debug flush kill show",
	"slowlog":    "",
	"xgroup":     "",
	"xinfo":      "",
}

// isAbsent reports whether a rule, such as -client|pause, is valid in Valkey or Redis and about nothing that spotkv has.
func isAbsent(rule string) bool {
	rule = strings.ToLower(rule)
	if !strings.HasPrefix(rule, "+") && !strings.HasPrefix(rule, "-") {
		return false
	}
	name := rule[1:]
	if slices.ContainsFunc(allActs(), func(a act) bool { return a.name == name }) {
		return false
	}
	command, argument, hasArgument := strings.Cut(name, "|")
	others, hasSubcommands := absentSubcommands[command]
	switch {
	case hasSubcommands:
		return !hasArgument || namedIn(others+" help", argument)
	case hasArgument: // a rule may allow, but not forbid, a command with one first argument
		return rule[0] == '+' && argument != "" && namedIn(absentCommands, command)
	}
	return namedIn(absentCommands, name) || namedIn(absentCategories, name)
}

// moduleCommand matches the names that the common modules give their commands.
var moduleCommand = regexp.MustCompile(`^(bf|cf|cms|ft|json|tdigest|topk|ts)\.[a-z_]{1,20}$`)

// AbsentName returns a word in lower case if other servers have such a command, and otherwise "". Any other word might be a secret.
func AbsentName(word []byte) string {
	name := strings.ToLower(string(word[:min(len(word), 32)]))
	_, hasSubcommands := absentSubcommands[name]
	if hasSubcommands || slices.Contains(absentNames, name) || moduleCommand.MatchString(name) {
		return name
	}
	return ""
}

var absentNames = strings.Fields(absentCommands)

func namedIn(list, name string) bool { return slices.Contains(strings.Fields(list), name) }
