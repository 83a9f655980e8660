package conn

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// eventsSetting is the one setting that can be changed. The shards keep it.
const eventsSetting = "notify-keyspace-events"

// maxSettingPatterns bounds a CONFIG GET, which is answered within a turn.
const maxSettingPatterns = 256

func (c *session) config(args command.Args) ([]byte, error) {
	if sub, err := command.Subcommand(args, map[string]int{"get": -3, "set": -4}); err != nil {
		return nil, err
	} else if sub == "set" {
		return c.setEvents(args)
	}
	if len(args[2:]) > maxSettingPatterns || slices.ContainsFunc(args[2:], func(pattern []byte) bool { return len(pattern) > command.MaxPatternBytes }) {
		return nil, command.Errorf("CONFIG GET exceeds the limit of %d patterns, or of %d bytes for each", maxSettingPatterns, command.MaxPatternBytes)
	}
	asked := func(name string) bool {
		return slices.ContainsFunc(args[2:], func(pattern []byte) bool { return command.Match(bytes.ToLower(pattern), []byte(name)) })
	}
	s, proto := c.shared, c.proto
	reply := func(events command.EventKinds) []byte {
		var found []string
		for _, setting := range [][2]string{
			{"appendfsync", "always"}, {"appendonly", "yes"}, {"databases", fmt.Sprint(command.Databases)},
			{"maxclients", fmt.Sprint(s.MaxClients)}, {"maxmemory", "0"}, {"maxmemory-policy", "noeviction"},
			{eventsSetting, events.String()}, {"proto-max-bulk-len", fmt.Sprint(command.MaxValueBytes)}, {"save", ""}, {"timeout", "0"},
			{"patient-keys", string(bytes.Join(s.patientKeys.all, []byte(",")))},
			{"slowlog-log-slower-than", fmt.Sprint(s.SlowlogOver.Microseconds())}, {"slowlog-max-len", fmt.Sprint(slowlogEntries)},
		} {
			if asked(setting[0]) {
				found = append(found, setting[:]...)
			}
		}
		return appendBulks(proto.AppendMap(nil, len(found)/2), found...)
	}
	if !asked(eventsSetting) {
		return reply(0), nil
	}
	return c.visit(reading, args, func(k command.Keyspace) ([]byte, error) {
		events, err := k.EventKinds()
		return reply(events), err
	})
}

func (c *session) setEvents(args command.Args) ([]byte, error) {
	if len(args) > 4 || !command.Is(args[2], eventsSetting) {
		return nil, command.Errorf("CONFIG SET changes only %s in spotkv", eventsSetting)
	}
	kinds, err := command.ParseEventKinds(args[3])
	if err != nil {
		return nil, err
	}
	return c.changeEveryShard(op{hash: noKeys}, args, "some shards may have the old setting", func(k command.Keyspace) error { return k.SetEventKinds(kinds) })
}
