package command

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/script"
)

var update = flag.Bool("update", false, "rewrite docs/commands.md")

const preface = `# Commands

<!-- Generated from internal/redis/command/table.go: go test ./internal/redis/command -update -->

This page lists every command and limit. Arguments, replies and error texts follow Valkey 9. Any other command gets ~ERR unknown command~.
[Clients](clients.md) lists what differs.

A command, transaction or script may have keys of [any hash tags](modelling.md), and is atomic.
A gateway refuses the commands marked *off by default* unless it has ~--allow-flush~.

## Limits

Input past a limit gets an error and changes nothing. The connection stays open.

**A limit fails the whole transaction or script,** since Redis would not have refused that command. ~EXEC~ then replies with the one error, and ~redis.pcall~ cannot catch it.
For example, if the stream ~outbox~ is full, ~MULTI~, ~SET order:7 paid~, ~XADD outbox * order 7~, ~EXEC~ leaves the order as it was. A pipeline's other commands run as usual.
An error that Redis has too, such as ~WRONGTYPE~, fails only its own command, as it does there.

| What | Limit |
|---|---|
| Key, field name, or member of a set or sorted set | %d KiB |
| String, field value, list element or other argument | %d MiB |
| Hash, set, sorted set or list | %d members and %d MiB, of which a sorted set's names count twice |
| Stream | As many entries and bytes, and one entry as large as a string. Its groups may take it to twice the bytes, and to four times the members, where a pending entry counts as two |
| Command or transaction | %d words and %d MiB |
| Shards of a command or transaction | No limit. If there are several, it may use %d keys in each, with %d MiB of names |
| Rows that a script, or a command that moves or combines values, reads across shards, and again those that it writes | %d MiB |
| Reply | %d MiB |
| Work of a command, transaction or script | %d rows touched (a row counts again for each %d bytes), %d rows and %d MiB written, and %d MiB of memory |
| The same, while the [feed of changes](changes.md) is on | 18 MiB of changed values in each shard. Across shards, a large collection's new members count twice as written |
| ~MATCH~ or ~CONFIG GET~ pattern | %d bytes. ~CONFIG GET~ takes 256 of them |
| Script source | %d KiB |
| Script run | %d steps, of about 10 ns, and %d MiB allocated |
| ~WATCH~ on an absent key | at least %v minutes; later, ~EXEC~ may get ~EXECABORT~ |
| Token of ~ONCE~ | %d bytes. It is remembered for %v minutes unless told otherwise, with a reply of up to %d MiB |

A member of a large hash, set or sorted set is a row, and so is each kilobyte of a list, a stream or a sorted set's order. So one command
copies, stores or pops at random about 100,000 members at most: do more in steps. To delete a key costs little at any size, and so does
a trim or a removal by range. Each change that a transaction or script makes to a large sorted set or list takes up to about 4 KiB of memory, as does each of one command's scattered changes.
`

func manual() string {
	page := fmt.Sprintf(strings.ReplaceAll(preface, "~", "`"), MaxKeyBytes>>10, MaxValueBytes>>20, MaxMembers, MaxCollectionBytes>>20, MaxArgs, MaxRequestBytes>>20,
		keyspace.MaxLocks, keyspace.MaxLockBytes>>20, MaxComputedBytes>>20, MaxReplyBytes>>20, keyspace.MaxWork, keyspace.WorkBytes, keyspace.MaxChanges, eval.MaxChangeBytes>>20, keyspace.MaxMemory>>20, MaxPatternBytes, script.MaxSourceBytes>>10,
		script.MaxSteps, script.MaxBytes>>20, WatchLife.Minutes(), MaxTokenBytes, TokenLife.Minutes(), MaxRecordedBytes>>20)
	titles := map[string]string{"string": "Strings", "hash": "Hashes", "set": "Sets", "sorted-set": "Sorted sets", "list": "Lists",
		"stream": "Streams", "bitmap": "Bitmaps", "hyperloglog": "HyperLogLogs", "geo": "Places",
		"generic": "Keys", "pubsub": "Pub/sub", "transactions": "Transactions", "scripting": "Scripts", "connection": "Connection", "server": "Server"}
	group := ""
	for _, spec := range All() {
		if spec.Group != group {
			group = spec.Group
			page += "\n## " + titles[group] + "\n\n| Command | What it does |\n|---|---|\n"
		}
		summary := spec.Summary
		if spec.Has(Guarded) {
			summary += " *Off by default.*"
		}
		usage := strings.TrimSpace(strings.ToUpper(spec.Name) + " " + strings.ReplaceAll(spec.Syntax, "|", `\|`))
		page += fmt.Sprintf("| `%s` | %s |\n", usage, summary)
	}
	return page
}

func TestManualIsCurrent(t *testing.T) {
	const path = "../../../docs/commands.md"
	if *update {
		if err := os.WriteFile(path, []byte(manual()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if page, err := os.ReadFile(path); err != nil || strings.ReplaceAll(string(page), "\r\n", "\n") != manual() {
		t.Errorf("%s is out of date (%v): run go test ./internal/redis/command -update", path, err)
	}
}
