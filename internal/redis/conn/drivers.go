package conn

import "strings"

// habits are what is known of the driver that a client has named in CLIENT SETINFO. Of any other, the gateway must guess.
type habits struct {
	// timesPipelines means that its timeout is for a whole pipeline, which it then sends again.
	// bearsPipelines means that it never does so while replies keep coming.
	timesPipelines, bearsPipelines bool
	// raises means that it leaves a transaction whose WATCH has failed, and returns the connection to its pool without an UNWATCH.
	raises bool
	// looksFirst means that it looks whether a pooled connection is closed before it uses that.
	looksFirst bool
}

var drivers = map[string]habits{
	"go-redis":   {timesPipelines: true},
	"redis-py":   {bearsPipelines: true, raises: true, looksFirst: true},
	"node-redis": {bearsPipelines: true},
	"ioredis":    {bearsPipelines: true},
}

func habitsOf(driver string) habits {
	name, _, _ := strings.Cut(driver, "(") // after which a framework adds its own
	return drivers[name]
}
