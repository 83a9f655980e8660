package clients

import (
	"bufio"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// ownKeys are those that the workloads name themselves, and not their libraries.
var ownKeys = []string{"sidekiq:charged", "kitchen"}

// Valkey records the keys and matches the patterns, so the gateway has no part in the verdict but to list its default.
func TestDefaultPatternsCoverTheLibrariesKeys(t *testing.T) {
	setting, err := connect(t, start(t, "dev").addr).ConfigGet(t.Context(), "patient-keys").Result()
	check(t, err)
	patterns := strings.Split(setting["patient-keys"], ",")
	for name, work := range map[string]workload{
		"celery": program("python", "python/celery_jobs.py"), "rq": program("python", "python/rq_jobs.py"), "asynq": rounds(asynqJobs),
		"sidekiq 8": program("ruby/current", "ruby/sidekiq_jobs.rb"), "sidekiq 6": program("ruby/ruby", "ruby/sidekiq_jobs.rb"),
		"channels":           program("python", "python/channels_site.py", "core.RedisChannelLayer"),
		"channels by pubsub": program("python", "python/channels_site.py", "pubsub.RedisPubSubChannelLayer"),
		"bullmq":             program("node", "node/workloads.js", "bullmq"),
		"socket.io":          program("node", "node/workloads.js", "socket.io"),
		"socket.io sharded":  program("node", "node/workloads.js", "socket.io sharded"),
		"socket.io streams":  program("node", "node/workloads.js", "socket.io streams"),
		"socket.io recovery": program("node", "node/workloads.js", "socket.io with recovery"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr := startValkey(t)
			kv := connect(t, addr)
			commands := recordCommands(t, addr, func() {
				stop := make(chan struct{})
				t.Run("workload", func(t *testing.T) {
					work(t, addr, sync.OnceFunc(func() { time.AfterFunc(2*time.Second, func() { close(stop) }) }), stop)
				})
			})
			keys := keysOf(t, kv, commands)
			if len(keys) == 0 {
				t.Fatal("no key was recorded")
			}
			if missed := unmatched(t, kv, keys, slices.Concat(patterns, ownKeys)); len(missed) > 0 {
				t.Errorf("of its %d keys and channels, these are not patient: %q", len(keys), missed[:min(len(missed), 20)])
			}
		})
	}
}

var quotedWord = regexp.MustCompile(`"(\\.|[^"\\])*"`)

// recordCommands returns what clients send to a Valkey while a function runs. It leaves out the calls of scripts.
func recordCommands(t *testing.T, addr string, meanwhile func()) (commands [][]string) {
	monitor, err := net.Dial("tcp", addr)
	check(t, err)
	defer monitor.Close()
	_, err = monitor.Write([]byte("MONITOR\r\n"))
	check(t, err)
	lines := bufio.NewScanner(monitor)
	lines.Buffer(nil, 1<<24)
	lines.Scan() // its OK
	meanwhile()
	const end = "the end of the record"
	check(t, connect(t, addr).Echo(t.Context(), end).Err())
	for lines.Scan() && !strings.Contains(lines.Text(), end) {
		source, rest, _ := strings.Cut(lines.Text(), "] ")
		if strings.HasSuffix(source, " lua") {
			continue
		}
		var words []string
		for _, quoted := range quotedWord.FindAllString(rest, -1) {
			word, err := strconv.Unquote(quoted)
			check(t, err)
			words = append(words, word)
		}
		commands = append(commands, words)
	}
	check(t, lines.Err())
	return commands
}

// keysOf returns the keys that some commands name, and the channels on which they publish.
func keysOf(t *testing.T, kv *redis.Client, commands [][]string) []string {
	found := map[string]bool{}
	for _, words := range commands {
		args := make([]any, len(words))
		for i, word := range words {
			args[i] = word
		}
		keys, _ := kv.CommandGetKeys(t.Context(), args...).Result() // which fails for a command without keys
		switch name := strings.ToLower(words[0]); {
		case name == "publish" || name == "spublish":
			keys = words[1:2]
		case strings.HasPrefix(name, "eval") && words[2] == "0" && len(words) > 3:
			keys = words[3:4]
		}
		for _, key := range keys {
			found[key] = true
		}
	}
	delete(found, "") // which BullMQ passes for a key that a script does not need
	return slices.Sorted(maps.Keys(found))
}

// unmatched returns the keys that fit no pattern. It empties the server.
func unmatched(t *testing.T, kv *redis.Client, keys, patterns []string) []string {
	check(t, kv.FlushAll(t.Context()).Err())
	for _, key := range keys {
		check(t, kv.Set(t.Context(), key, "", 0).Err())
	}
	for _, pattern := range patterns {
		matched, err := kv.Keys(t.Context(), pattern).Result()
		check(t, err)
		keys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(matched, key) })
	}
	return keys
}
