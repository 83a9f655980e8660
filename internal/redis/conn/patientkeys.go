package conn

import (
	"slices"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// JobKeys stands for jobPatterns, among Options.PatientKeys.
const JobKeys = "@jobs"

// jobPatterns match the default names of job libraries that exit at an error, or drop the job in hand.
// Sidekiq's names, such as "retry" and "queue:mail", are left out, because ordinary applications use them too.
// No pattern starts with a wildcard, so an unrelated key fails each of them at its first bytes.
var jobPatterns = []string{
	"rq:*", "bull:*", "socket.io*",
	"celery", "celery\x06\x16*", "celery-task*", "_kombu.*", "unacked", "unacked_index", "unacked_mutex", "/*.celery*",
}

// patterns are globs for keys and channels.
type patterns command.Args

func newPatterns(setting []string) patterns {
	at := slices.Index(setting, JobKeys)
	if at >= 0 {
		setting = slices.Concat(setting[:at], jobPatterns, setting[at+1:])
	}
	return patterns(command.Words(setting...))
}

// match reports whether a command names a key or a channel that matches.
func (ps patterns) match(spec *command.Spec, args command.Args) bool {
	names, step := spec.KeysIn(args)
	if spec.Keys.Channel {
		names, step = args[1:2], 1
	}
	for i := 0; i < len(names); i += step {
		for _, pattern := range ps {
			if command.Match(pattern, names[i]) {
				return true
			}
		}
	}
	return false
}
