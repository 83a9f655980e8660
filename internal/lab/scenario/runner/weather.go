package runner

import (
	"context"
	"maps"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/weather"
)

// playWeather has the provider play the weather of this box's nodes until ctx ends.
func (r *run) playWeather(ctx context.Context) error {
	hosts := maps.Clone(r.plan.Hosts)
	maps.DeleteFunc(hosts, func(id string, _ weather.Host) bool { return !r.local[id] })
	if len(hosts) == 0 {
		return nil
	}
	err := r.sim.BeginWeather(provider.Forecast{Start: r.report.Start, Hosts: hosts})
	if err != nil {
		return err
	}
	<-ctx.Done()
	r.report.Stopped, err = r.sim.EndWeather()
	return err
}
