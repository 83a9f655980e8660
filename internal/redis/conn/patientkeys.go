package conn

import (
	"bytes"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// JobKeys stands for jobPatterns, and for any list to which a Celery task is pushed, among Options.PatientKeys.
const JobKeys = "@jobs"

// sidekiqProcess matches the name that a Sidekiq process gives itself: its host, its process id, and twelve hexadecimal digits.
var sidekiqProcess = "*:[0-9]*:" + strings.Repeat("[0-9a-f]", 12)

// jobPatterns match the keys and channels of the libraries that exit at an error, or drop the job in hand.
// TestDefaultPatternsCoverTheLibrariesKeys, in test/clients, records what each library uses and compares.
var jobPatterns = slices.Concat(
	[]string{"rq:*"},
	[]string{"bull:*"},
	[]string{"asynq:*"},
	// socket.io
	[]string{"socket.io*", "sio:session:*"},
	// Django Channels
	[]string{"asgi*"},
	// Celery. A queue with any name has its lists of priorities under the second pattern.
	[]string{"celery*", "*\x06\x16[0-9]", "chord-unlock-*", "_kombu.*", "unacked", "unacked_index", "unacked_mutex", "/*.celery*", "*.celery.pidbox"},
	// Sidekiq
	[]string{
		"queue:*", "queues", "schedule", "retry", "dead", "processes", "process_cleanup", "stat:processed*", "stat:failed*",
		"j|*", "h|*", "it-" + strings.Repeat("[0-9a-f]", 24),
		sidekiqProcess, sidekiqProcess + ":work", sidekiqProcess + ":workers", sidekiqProcess + "-signals",
	},
)

// pushesTask reports whether a command queues a Celery task. Its user names the queue, so only the message's envelope shows that.
func pushesTask(spec *command.Spec, args command.Args) bool {
	const envelopeEndBytes = 256
	if spec.Name != "lpush" && spec.Name != "rpush" {
		return false
	}
	message := args[2]
	end := message[max(len(message)-envelopeEndBytes, 0):]
	return bytes.HasPrefix(message, []byte(`{"body": `)) && bytes.Contains(end, []byte(`"delivery_tag": "`))
}

// patterns are globs for keys and channels. Every key of every command is tried on them, so they are indexed.
type patterns struct {
	all command.Args
	// byFirst has the globs that start with a plain byte, by that byte. wild has the others.
	byFirst [256]command.Args
	wild    []wildGlob
	// tasks means that the setting has JobKeys.
	tasks bool
}

// wildGlob is a glob that starts with a wildcard. Its command.GlobTail rules most keys out at once.
type wildGlob struct {
	glob, tail []byte
	tailBytes  int
}

// globSyntax has the bytes that do not stand for themselves in a glob.
const globSyntax = `*?[]\`

func newPatterns(setting []string) *patterns {
	at := slices.Index(setting, JobKeys)
	if at >= 0 {
		setting = slices.Concat(setting[:at], jobPatterns, setting[at+1:])
	}
	ps := &patterns{all: command.Words(setting...), tasks: at >= 0}
	for _, glob := range ps.all {
		if len(glob) > 0 && strings.IndexByte(globSyntax, glob[0]) < 0 {
			ps.byFirst[glob[0]] = append(ps.byFirst[glob[0]], glob)
			continue
		}
		tail, tailBytes := command.GlobTail(glob)
		ps.wild = append(ps.wild, wildGlob{glob, tail, tailBytes})
	}
	return ps
}

// has reports whether a key or a channel matches.
func (ps *patterns) has(name []byte) bool {
	if len(name) > 0 {
		for _, glob := range ps.byFirst[name[0]] {
			if command.Match(glob, name) {
				return true
			}
		}
	}
	for _, w := range ps.wild {
		if len(name) >= w.tailBytes && command.Match(w.tail, name[len(name)-w.tailBytes:]) && command.Match(w.glob, name) {
			return true
		}
	}
	return false
}

// match reports whether a command names a key or a channel that matches.
// A script that declares no key has its keys among its other arguments, so those count instead.
func (ps *patterns) match(spec *command.Spec, args command.Args) bool {
	names, step := spec.KeysIn(args)
	switch {
	case spec.Keys.Channel:
		names, step = args[1:2], 1
	case spec.Has(command.Script) && len(names) == 0:
		names = args[3:]
	}
	for i := 0; i < len(names); i += step {
		if len(names[i]) <= command.MaxKeyBytes && ps.has(names[i]) {
			return true
		}
	}
	return ps.tasks && pushesTask(spec, args)
}
