package scenario

import (
	"math/rand/v2"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/weather"
)

// weatherStream keeps the weather's draws apart from the timetable's, so that neither changes the other.
const weatherStream = 1

// dealWeather gives every node a host of its own. Gateways get none: behind an uneven host of its own,
// no design could be quick. The late senders are spot nodes that are there from the start to the end.
func (t *timetable) dealWeather(seed uint64, plan *Plan) {
	if t.Weather == (weather.Weather{}) {
		return
	}
	var ids []string
	var mayBeLate []int
	for _, u := range t.units {
		if u.Role == provider.Spot && u.arrives == 0 && !u.taken {
			mayBeLate = append(mayBeLate, len(ids))
		}
		if u.Role != provider.Gateway {
			ids = append(ids, u.ID)
		}
	}
	plan.Hosts = map[string]weather.Host{}
	for i, host := range t.Weather.Deal(rand.New(rand.NewPCG(seed, weatherStream)), len(ids), mayBeLate, plan.Duration+t.HealWithin) {
		plan.Hosts[ids[i]] = host
	}
}
