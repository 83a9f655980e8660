package conn

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// redisVersion is what libraries read to decide which options they may send.
// Valkey reports the same.
const redisVersion = "7.2.4"

func (c *session) info(args command.Args) ([]byte, error) {
	s, proto := c.shared, c.proto
	hits, misses := s.counts.hitsAndMisses()
	sections := [][]any{
		{"Server", "redis_version", redisVersion, "server_name", "spotkv", "redis_mode", c.mode,
			"process_id", s.PID, "tcp_port", s.Port, "uptime_in_seconds", int64((c.pipe.now - s.started.Mono).Seconds()), "shards", s.Backend.Map().Len(),
			"cluster_format", s.Backend.Format()},
		{"Clients", "connected_clients", s.open.Load(), "maxclients", s.MaxClients, "blocked_clients", s.blocked.Load()},
		{"Memory", "mem_clients_normal", s.held.Load(), "maxmemory_policy", "noeviction"},
		{"Persistence", "loading", 0},
		{"Stats", "total_connections_received", s.accepted.Load(), "total_commands_processed", s.commands.Load(),
			"keyspace_hits", hits, "keyspace_misses", misses, "notapplied_replies", s.failures[0].Load(), "unknown_replies", s.failures[1].Load()},
		{"Replication", "role", &s.role},
		s.counts.errorSection(),
		{"Cluster", "cluster_enabled", int(c.mode)},
	}
	if asksFor(args, "commandstats", "all", "everything") {
		sections = append(sections, s.counts.commandSection())
	}
	// Clients send a plain INFO as they connect, which must not depend on every shard.
	if !asksFor(args, "keyspace", "all", "everything") {
		if len(args) > 1 && !asksFor(args, "replication", "default") {
			return infoReply(proto, args, sections), nil
		}
		return c.withRole(args, func() []byte { return infoReply(proto, args, sections) })
	}
	if !asksFor(args, "keyspace") {
		return c.answerBy(op{hash: noKeys}, args, func(call Caller, _ time.Duration) ([]byte, error) {
			s.askRoleIfDue(call)
			k := s.keyspaceOver(0, s.allowingStale(call))
			return infoReply(proto, args, append(sections, s.recentKeyspace(k)...)), nil
		})
	}
	return c.visit(readingAll, args, func(k command.Keyspace) ([]byte, error) {
		section, err := s.keyspaceSection(k)
		if err != nil {
			return nil, err
		}
		return infoReply(proto, args, append(sections, section)), nil
	})
}

// restPerShard is how long INFO ALL reuses a count of the keys, for each shard that the count has asked.
const restPerShard = 20 * time.Millisecond

// recentKeys is what INFO ALL last found, which is no section if the count failed.
type recentKeys struct {
	mu       sync.Mutex
	sections [][]any
	until    time.Duration
}

// recentKeyspace is for monitors, which ask often and must get the rest of INFO also while a shard is away.
func (s *Shared) recentKeyspace(k command.Keyspace) [][]any {
	r := &s.recentKeys
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.Mono() < r.until {
		return r.sections
	}
	section, err := s.keyspaceSection(k)
	r.sections, r.until = [][]any{section}, s.Mono()+time.Duration(s.Backend.Map().Len())*restPerShard
	if err != nil {
		r.sections = nil
	}
	return r.sections
}

// infoReply has those of some sections that an INFO asks for.
func infoReply(proto resp.Proto, args command.Args, sections [][]any) []byte {
	var texts []string
	for _, section := range sections {
		title := fmt.Sprint(section[0])
		if len(args) > 1 && !asksFor(args, strings.ToLower(title), "all", "default", "everything") {
			continue
		}
		text := "# " + title + "\r\n"
		for pair := range slices.Chunk(section[1:], 2) {
			text += fmt.Sprintf("%v:%v\r\n", pair...)
		}
		texts = append(texts, text)
	}
	return proto.AppendVerbatim(nil, strings.Join(texts, "\r\n"))
}

// asksFor reports whether an INFO names one of some sections.
func asksFor(args command.Args, sections ...string) bool {
	return slices.ContainsFunc(args[1:], func(arg []byte) bool {
		return slices.ContainsFunc(sections, func(section string) bool { return command.Is(arg, section) })
	})
}

// hitsAndMisses leaves out scripts and transactions, whose replies say nothing of their keys.
func (c *commandCounts) hitsAndMisses() (hits, misses int64) {
	for _, spec := range command.All() {
		if spec.Keys.First > 0 && !spec.Has(command.Script|command.Write) && spec.Name != "watch" {
			sum := c.sum(spec.Number)
			hits += sum.hits
			misses += sum.misses
		}
	}
	return hits, misses
}

func (c *commandCounts) commandSection() []any {
	section := []any{"Commandstats"}
	for _, spec := range command.All() {
		sum := c.sum(spec.Number)
		if sum.calls == 0 {
			continue
		}
		var failed int64
		for code := range errorCodes {
			failed += c.errors[spec.Number][code].Load()
		}
		section = append(section, "cmdstat_"+spec.Name, fmt.Sprintf("calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=0,failed_calls=%d",
			sum.calls, sum.micros, float64(sum.micros)/float64(sum.calls), failed))
	}
	return section
}

func (c *commandCounts) errorSection() []any {
	section := []any{"Errorstats"}
	for code, name := range errorCodes {
		var count int64
		for number := range c.errors {
			count += c.errors[number][code].Load()
		}
		if count > 0 {
			section = append(section, "errorstat_"+name, fmt.Sprint("count=", count))
		}
	}
	return section
}
