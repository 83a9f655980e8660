package script

import (
	"fmt"
	"math"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// CacheBytes bounds the compiled scripts that a process keeps.
const CacheBytes = 4 << 20

type compiled struct {
	program  *lua.Program
	noWrites bool
	bytes    int
}

func compile(source string) (*compiled, error) {
	c := &compiled{bytes: len(source)}
	if strings.HasPrefix(source, "#!") {
		end := strings.IndexByte(source, '\n')
		if end < 0 {
			return nil, resp.Error("ERR Invalid script shebang")
		}
		if err := c.readShebang(source[:end]); err != nil {
			return nil, err
		}
		source = source[end:] // with the line break, so that lines keep their numbers
	}
	var err error
	if c.program, err = lua.Compile("user_script", source); err != nil {
		return nil, resp.Error("ERR Error compiling script (new function): " + err.Error())
	}
	c.bytes += c.program.Size()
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

// cache holds compiled scripts by source, for all Engines.
type cache struct {
	mu      sync.Mutex
	scripts *lru.LRU[string, *compiled]
	bytes   int
}

var programs = newCache()

func newCache() *cache {
	c := &cache{}
	c.scripts, _ = lru.NewLRU(math.MaxInt, func(_ string, old *compiled) { c.bytes -= old.bytes }) // fails only on a bad size
	return c
}

func (c *cache) load(text []byte) (*compiled, error) {
	if len(text) > MaxSourceBytes {
		return nil, resp.Error(fmt.Sprintf("ERR the script exceeds the limit of %d bytes", MaxSourceBytes))
	}
	source := string(text)
	c.mu.Lock()
	script, ok := c.scripts.Get(source)
	c.mu.Unlock()
	if ok {
		return script, nil
	}
	script, err := compile(source)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.scripts.Remove(source) // another Engine may have compiled it meanwhile
	c.scripts.Add(source, script)
	for c.bytes += script.bytes; c.bytes > CacheBytes; {
		c.scripts.RemoveOldest()
	}
	return script, nil
}
