package conn

import (
	"slices"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// describe is COMMAND.
func (c *session) describe(args command.Args) ([]byte, error) {
	if len(args) == 1 {
		args = command.Words("command", "info")
	}
	sub, err := command.Subcommand(args, map[string]int{"count": 2, "list": 2, "info": -2, "docs": -2, "getkeys": -3})
	if err != nil {
		return nil, err
	}
	specs := command.All()
	if len(args) > 2 {
		specs = specs[:0]
		for _, name := range args[2:] {
			specs = append(specs, command.Lookup(name))
		}
	}
	out := resp.AppendArray(nil, len(specs))
	switch sub {
	case "count":
		return resp.AppendInt(nil, int64(len(specs))), nil
	case "getkeys":
		return keysOf(args[2:])
	case "list":
		for _, spec := range specs {
			out = resp.AppendBulk(out, spec.Name)
		}
	case "info":
		for _, spec := range specs {
			out = appendCommandInfo(out, c.proto, spec)
		}
	case "docs":
		specs = slices.DeleteFunc(specs, func(spec *command.Spec) bool { return spec == nil })
		out = c.proto.AppendMap(nil, len(specs))
		for _, spec := range specs {
			out = appendBulks(c.proto.AppendMap(resp.AppendBulk(out, spec.Name), 2), "summary", spec.Summary, "group", spec.Group)
		}
	}
	return out, nil
}

func appendCommandInfo(out []byte, proto resp.Proto, spec *command.Spec) []byte {
	if spec == nil {
		return proto.AppendNil(out)
	}
	var flags []string
	if spec.Has(command.Write) {
		flags = append(flags, "write")
	} else if spec.OnShard() && (spec.Keys.First > 0 || spec.Has(command.Script)) {
		flags = append(flags, "readonly")
	}
	if spec.MayBlock() {
		flags = append(flags, "blocking")
	}
	if spec.Group == "pubsub" && spec.Name != "pubsub" {
		flags = append(flags, "pubsub")
	}
	keys := spec.Keys
	if keys.Streams || keys.Channel || (keys.Count > 0 && keys.First > keys.Count) {
		keys = command.KeyRange{} // none has a fixed place
	}
	if spec.Has(command.Script) || spec.Keys.Movable() {
		flags = append(flags, "movablekeys")
	}
	out = resp.AppendInt(resp.AppendBulk(resp.AppendArray(out, 10), spec.Name), int64(spec.Arity))
	out = proto.AppendSet(out, len(flags))
	for _, flag := range flags {
		out = resp.AppendSimple(out, flag)
	}
	for _, n := range []int{keys.First, keys.Last, keys.Step} {
		out = resp.AppendInt(out, int64(n))
	}
	for range 4 { // ACL categories, tips, key specifications and subcommands
		out = proto.AppendSet(out, 0)
	}
	return out
}

func keysOf(args command.Args) ([]byte, error) {
	spec, err := command.Find(args)
	if spec == nil {
		return nil, command.Errorf("Invalid command specified")
	} else if err != nil {
		return nil, command.Errorf("Invalid number of arguments specified for command")
	}
	run, step := spec.KeysIn(args)
	if (len(run) == 0 && !spec.Has(command.Script)) || spec.Group == "pubsub" {
		return nil, command.Errorf("The command has no key arguments")
	}
	var keys command.Args
	for chunk := range slices.Chunk(run, step) {
		keys = append(keys, chunk[0])
	}
	return resp.AppendCommand(nil, keys...), nil
}
