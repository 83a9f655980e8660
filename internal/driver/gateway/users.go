package gateway

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
)

// followUsers gives every connection a turn when the users change, so that those which only wait or listen take that in too.
func (s *server) followUsers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.Users.Changed():
			for _, c := range s.allClients() {
				c.Wake()
			}
		}
	}
}

var (
	userCommandsDesc = prometheus.NewDesc("spotkv_gateway_user_commands_total", "Commands read from clients, by user.", []string{"user"}, nil)
	userBytesDesc    = prometheus.NewDesc("spotkv_gateway_user_bytes_total", "Bytes of commands' words and of replies, by user.", []string{"user", "direction"}, nil)
	userDenialsDesc  = prometheus.NewDesc("spotkv_gateway_user_denials_total", "Commands that lacked a right, by user.", []string{"user"}, nil)
)

func (s *server) collectUsers(out chan<- prometheus.Metric) {
	count := func(desc *prometheus.Desc, n int64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n), labels...)
	}
	for name, user := range *s.Users.Current() {
		used := user.Load.Total()
		count(userCommandsDesc, used.Commands, name)
		count(userBytesDesc, used.RequestBytes, name, "in")
		count(userBytesDesc, used.ReplyBytes, name, "out")
		count(userDenialsDesc, used.Denials, name)
	}
}
