package conn

import (
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// hotspots gives a client the names that the status page masks. It could read those keys anyway.
func (c *session) hotspots(args command.Args) ([]byte, error) {
	s := c.shared
	return c.aside(args, func() ([]byte, error) {
		text, err := s.Hotspots()
		if err != nil {
			return nil, command.Errorf("cannot get the cluster's status: %v", err)
		}
		return resp.AppendBulk(nil, text), nil
	})
}
