package scenario

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/provider/metadata"
)

const (
	maxNodes    = 4000
	maxGateways = 64
	maxDuration = 7 * 24 * time.Hour
	minEvery    = 100 * time.Millisecond
)

const choosers = "role pool pools not_in_pool family zone machine same count share "

// eventFields has what may go with each kind of event, besides at and do.
var eventFields = map[string]string{
	"reclaim":   choosers + "over notice kill_after sigterm",
	"notice":    choosers + "over for notice",
	"hint":      choosers + "over for",
	"crash":     choosers + "over for disk",
	"power-off": choosers + "over for",
	"slow":      choosers + "over for whole_box delay loss cpu stall disk_delay disk_iops disk_pause every",
	"arrive":    "pool pools count over",
	"backup":    "",
	"hot-key":   "",
	"rate":      "times for",
	"restart":   choosers + "over",
	"pause":     choosers + "over for whole_box",
	"cut":       choosers + "over for one_way",
	"partition": choosers + "for one_way",
	"throttle":  choosers + "over for mbit",
	"metadata":  choosers + "over for fault",
	"chaos":     "for every",
	"replay":    "pool pools family zone for notice trace from speed",
}

// diskFaults has the values of Event.Disk.
var diskFaults = map[string]provider.Verb{
	"empty": provider.WipeDisk, "old": provider.RestoreDisk, "flipped": provider.FlipBits, "truncated": provider.Truncate,
}

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// checker collects every mistake, so that one run shows them all.
type checker struct {
	*Scenario
	errs []error
}

func (c *checker) require(ok bool, field, format string, args ...any) {
	if !ok {
		c.errs = append(c.errs, c.mistake(field, format, args...))
	}
}

func (c *checker) oneOf(value, field string, allowed []string) {
	c.require(slices.Contains(allowed, value), field, "%s is %q, but must be one of: %s",
		field[strings.LastIndex(field, ".")+1:], value, strings.Join(allowed, ", "))
}

func (c *checker) emptyOrOneOf(value, field string, allowed []string) {
	if value != "" {
		c.oneOf(value, field, allowed)
	}
}

func (s *Scenario) validate() error {
	c := &checker{Scenario: s}
	c.numbers("", reflect.ValueOf(s))
	c.fleet()
	c.require(s.Duration > 0 && s.Duration <= maxDuration, "duration", "duration must be set, such as 90s, and be at most %s", maxDuration)
	c.require(s.Aftermath <= maxDuration, "aftermath", "aftermath must be at most %s", maxDuration)
	c.require(s.Links.ZoneDelay <= time.Second, "links.zone_delay", "zone_delay must be at most 1s")
	c.require(s.Fleet.DiskReadDelay <= time.Second, "fleet.disk_read_delay", "disk_read_delay must be at most 1s")
	c.require(s.Limits.FiveCopiesInNotice == 0 || slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == "reclaim" }) &&
		!slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == "reclaim" && e.Notice == 0 }),
		"limits.five_copies_in_notice", "five_copies_in_notice needs reclaim events that all have a notice")
	c.require(s.Speed >= 0.01, "speed", "speed must be at least 0.01")
	c.require(s.Data.DiskFull <= 1, "data.disk_full", "disk_full is a share, from 0 to 1")
	c.require(s.Replacements.UpTo == 0 || (s.Replacements.After > 0 && s.Replacements.UpTo >= s.Replacements.After),
		"replacements.up_to", "up_to needs an after that is no later")
	c.emptyOrOneOf(s.Replacements.Pool, "replacements.pool", c.poolNames())
	err := s.Traffic.Validate()
	c.require(err == nil, "traffic", "traffic: %v", err)
	err = s.Weather.Validate()
	c.require(err == nil, "weather", "weather: %v", err)
	for i := range s.Events {
		c.event(i)
	}
	return errors.Join(c.errs...)
}

// numbers checks that nothing under a value is negative, infinite or not a number.
func (c *checker) numbers(field string, v reflect.Value) {
	under := func(name any) string { return strings.TrimPrefix(fmt.Sprint(field, ".", name), ".") }
	switch v = reflect.Indirect(v); {
	case v.CanInt():
		c.require(v.Int() >= 0, field, "%s cannot be negative", field)
	case v.CanFloat():
		c.require(v.Float() >= 0 && v.Float() <= 1e6, field, "%s must be from 0 to 1,000,000", field)
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			c.numbers(under(i), v.Index(i))
		}
	case v.Kind() == reflect.Struct:
		for f, value := range v.Fields() {
			if f.IsExported() {
				c.numbers(under(f.Tag.Get("yaml")), value)
			}
		}
	}
}

func (c *checker) poolNames() (names []string) {
	for _, pool := range c.Fleet.Pools {
		names = append(names, pool.Name)
	}
	return names
}

func (c *checker) fleet() {
	f := c.Fleet
	c.require(len(f.Pools) >= cluster.ReplicationFactor, "fleet.pools", "a fleet needs at least %d pools, one for each copy, not %d", cluster.ReplicationFactor, len(f.Pools))
	for i, pool := range f.Pools {
		at := fmt.Sprint("fleet.pools.", i, ".")
		c.require(plainName.MatchString(pool.Name), at+"name", "a pool needs a name of letters, digits, dots, dashes and underscores")
		c.require(slices.Index(c.poolNames(), pool.Name) == i, at+"name", "there are two pools named %q", pool.Name)
		c.oneOf(pool.Zone, at+"zone", provider.Zones)
		c.require(pool.Nodes > 0 && pool.Nodes <= maxNodes, at+"nodes", "a pool needs 1 to %d nodes", maxNodes)
	}
	c.emptyOrOneOf(f.Cloud, "fleet.cloud", metadata.Clouds)
	c.require(f.Nodes() <= maxNodes, "fleet.pools", "a fleet has at most %d nodes", maxNodes)
	c.require(f.OnDemand >= provider.OnDemandMachines && f.OnDemand <= maxNodes, "fleet.on_demand", "on_demand must be from %d to %d", provider.OnDemandMachines, maxNodes)
	c.require(f.Gateways > 0 && f.Gateways <= maxGateways, "fleet.gateways", "gateways must be from 1 to %d", maxGateways)
	c.require(f.GatewayBoxes >= 0 && f.GatewayBoxes < c.boxes, "fleet.gateway_boxes", "gateway_boxes must leave a box for the nodes, and --boxes names %d", c.boxes)
	c.require(f.GatewaysInAll <= maxGateways*c.gatewayBoxes(), "fleet.gateways_in_all", "a box has at most %d gateways", maxGateways)
	c.require(f.Cells > 0 && f.Cells <= max(1, f.Nodes()/cluster.ReplicationFactor), "fleet.cells", "there must be at least one cell, and %d nodes for each", cluster.ReplicationFactor)
	c.require(c.Data.ReplicasPerNode > 0 && c.Data.ReplicasPerNode <= cluster.MaxShards && c.Shards() <= cluster.MaxShards,
		"data.replicas_per_node", "replicas_per_node must give 1 to %d shards", cluster.MaxShards)
}

func (c *checker) event(i int) {
	e, at := c.Events[i], fmt.Sprint("events.", i, ".")
	allowed, known := eventFields[e.Do]
	if c.oneOf(e.Do, at+"do", slices.Sorted(maps.Keys(eventFields))); !known {
		return
	}
	for f, value := range reflect.ValueOf(e).Fields() {
		name := f.Tag.Get("yaml")
		c.require(value.IsZero() || slices.Contains(strings.Fields("at do "+allowed), name), at+name, "%s does not go with %s", name, e.Do)
	}
	c.require(e.At < c.Duration, at+"at", "the event at %s is not before the end, at %s", e.At, c.Duration)
	c.require(i == 0 || e.At >= c.Events[i-1].At, at+"at", "events must be in order of time")
	c.machines(e, i, at)
	switch e.Do {
	case "reclaim":
		c.require(c.where[at+"notice"] != "", at+"notice", "reclaim needs a notice, such as 30s, or 0s for none")
		c.require(e.Role != string(provider.Gateway) && e.Role != roleAll && e.Role != rolePlanner, at+"role", "role %s cannot be reclaimed", e.Role)
	case "notice":
		c.require(e.Notice > 0, at+"notice", "a notice needs a length, such as notice: 30s")
	case "crash":
		c.emptyOrOneOf(e.Disk, at+"disk", slices.Sorted(maps.Keys(diskFaults)))
		c.require(e.Disk == "" || e.Role != rolePlanner, at+"disk", "disk does not go with role planner")
	case "partition":
		c.require(e.Role != rolePlanner && e.Role != roleAll, at+"role", "partition does not go with role %s: use cut", e.Role)
	case "slow":
		slowness := e.slowness()
		err := slowness.Validate()
		c.require(err == nil, at+"do", "%v", err)
		c.require(slowness != provider.Slowness{}, at+"do", "slow needs delay, loss, cpu, stall, disk_delay, disk_iops or disk_pause")
		c.require(slowness.Disk == provider.DiskSlowness{} || e.Role != rolePlanner, at+"role", "a slow disk does not go with role planner")
	case "arrive":
		c.require(e.Count > 0 && e.Count <= maxNodes && (e.Pool == "") != (len(e.Pools) == 0), at+"do", "arrive needs a count of 1 to %d, and pool or pools", maxNodes)
	case "hot-key":
		c.require(c.Traffic.HotReads > 0, at+"do", "hot-key needs hot_reads in the traffic")
	case "rate":
		c.require(e.Times >= 0.01 && e.Times <= 100, at+"times", "rate needs times, from 0.01 to 100")
	case "throttle":
		c.require(e.Mbit > 0, at+"mbit", "throttle needs mbit")
	case "metadata":
		c.oneOf(string(e.Fault), at+"fault", strings.Fields(strings.Trim(fmt.Sprint(metadata.Faults), "[]")))
	case "chaos":
		c.require(e.Every == 0 || e.Every >= minEvery, at+"every", "every must be at least %s", minEvery)
		c.require(c.Replacements.After > 0 && c.Replacements.Pool == "", at+"do", "chaos needs replacements in each machine's own pool, such as replacements: {after: 10s}")
	}
}

func (c *checker) machines(e Event, i int, at string) {
	var families []string
	for _, pool := range c.Fleet.Pools {
		families = append(families, pool.Family)
	}
	c.emptyOrOneOf(e.Role, at+"role", []string{string(provider.Spot), string(provider.OnDemand), string(provider.Gateway), rolePlanner, roleNew, roleAll})
	c.emptyOrOneOf(e.Pool, at+"pool", c.poolNames())
	c.emptyOrOneOf(e.NotInPool, at+"not_in_pool", c.poolNames())
	for _, pool := range e.Pools {
		c.oneOf(pool, at+"pools", c.poolNames())
	}
	c.emptyOrOneOf(e.Family, at+"family", families)
	c.emptyOrOneOf(e.Zone, at+"zone", provider.Zones)
	c.require(!e.WholeBox || e.Role != rolePlanner, at+"role", "whole_box does not go with role planner")
	c.require(e.Share <= 1, at+"share", "share is from 0 to 1")
	c.require(e.Share == 0 || e.Count == 0, at+"share", "give count or share, not both")
	c.require(!e.Same || i > 0, at+"same", "same needs an event before it")
}
