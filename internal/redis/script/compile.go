package script

import (
	"fmt"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

type compiled struct {
	program *lua.Program
	// A script with a shebang line has declared one of these.
	noWrites, writes bool
}

func compile(source string) (*compiled, error) {
	c := &compiled{}
	if strings.HasPrefix(source, "#!") {
		end := strings.IndexByte(source, '\n')
		if end < 0 {
			return nil, resp.Error("ERR Invalid script shebang")
		}
		if err := c.readShebang(source[:end]); err != nil {
			return nil, err
		}
		c.writes = !c.noWrites
		source = source[end:] // with the line break, so that lines keep their numbers
	}
	var err error
	if c.program, err = lua.Compile("user_script", source); err != nil {
		return nil, resp.Error("ERR Error compiling script (new function): " + err.Error())
	}
	return c, nil
}

// readShebang reads a line such as "#!lua flags=no-writes".
func (c *compiled) readShebang(line string) error {
	words := strings.Fields(line)
	if engine := words[0][len("#!"):]; !strings.EqualFold(engine, "lua") {
		return resp.Error(fmt.Sprintf("ERR Could not find scripting engine '%.100s'", engine))
	}
	for _, option := range words[1:] {
		flags, ok := strings.CutPrefix(option, "flags=")
		if !ok {
			return resp.Error(fmt.Sprintf("ERR Unknown lua shebang option: %.100s", option))
		}
		if flags == "" {
			continue
		}
		for flag := range strings.SplitSeq(flags, ",") {
			switch flag {
			case "no-writes":
				c.noWrites = true
			case "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys": // about states that spotkv has not
			default:
				return resp.Error(fmt.Sprintf("ERR Unexpected flag in script shebang: %.100s", flag))
			}
		}
	}
	return nil
}

// programs holds compiled scripts by source, for all Engines.
var programs = NewCache[*compiled]()

func isCompiled(text []byte) bool {
	_, ok := programs.Get(string(text))
	return ok
}

func load(text []byte) (*compiled, error) {
	if len(text) > MaxSourceBytes {
		return nil, resp.Refusal(fmt.Sprintf("ERR the script exceeds the limit of %d bytes", MaxSourceBytes))
	}
	source := string(text)
	if script, ok := programs.Get(source); ok {
		return script, nil
	}
	script, err := compile(source)
	if err == nil {
		programs.Add(source, script, script.program.Size())
	}
	return script, err
}
