package gateway

import (
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// hotspots gives a client the names that the status page masks. It could read those keys anyway.
func (c *session) hotspots(command.Args) ([]byte, error) {
	if c.server.Hotspots == nil {
		return nil, command.Errorf("this gateway cannot ask for the cluster's status")
	}
	c.pipe.flush() // earlier commands need not wait for the planners
	text, err := c.server.Hotspots()
	if err != nil {
		return nil, command.Errorf("cannot get the cluster's status: %v", err)
	}
	return resp.AppendBulk(nil, text), nil
}
