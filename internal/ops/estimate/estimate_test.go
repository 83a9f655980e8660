package estimate

import (
	"math"
	"strings"
	"testing"
)

const oneType = "machines: [{name: a, cores: 2, disk_gb: 120, spot: 0.1, on_demand: 1}]\n"

func TestPlansWorkedByHand(t *testing.T) {
	costs, err := ReadCosts([]byte(oneType + "operation: {spot_us: 900, on_demand_us: 60, gateway_us: 120, zone_bytes: 1000}"))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		need                            Need
		pools, spot, onDemand, gateways int
		total                           float64
	}{
		"the least":          {Need{1, 1, 0, 0}, 6, 6, 5, 3, 438 + 3650 + 2190},
		"bound by data":      {Need{700e9, 1, 0, 0}, 9, 90, 12, 3, 6570 + 8760 + 2190 + 14},
		"compressed":         {Need{700e9, 2, 0, 0}, 9, 45, 6, 3, 3285 + 4380 + 2190 + 7},
		"bound by the peak":  {Need{1, 1, 85_000, 1000}, 9, 90, 5, 9, 6570 + 3650 + 6570 + 52.56},
		"two cells and more": {Need{1, 1, 295_000, 0}, 9, 297, 15, 30, 21681 + 10950 + 21900},
	} {
		p, err := Make(c.need, costs)
		if err != nil || p.Pools != c.pools || p.Spot.Count != c.spot || p.OnDemand.Count != c.onDemand || p.Gateways.Count != c.gateways || math.Abs(p.Total-c.total) > 0.01 {
			t.Errorf("%s: %+v, %v", name, p, err)
		}
	}
}

func TestEachRoleGetsItsCheapestType(t *testing.T) {
	costs, _ := ReadCosts([]byte(`machines:
  - {name: small, cores: 2, disk_gb: 100, spot: 1, on_demand: 1}
  - {name: deep, cores: 2, disk_gb: 9000, spot: 2, on_demand: 2}`))
	p, _ := Make(Need{Data: 9e12, Compression: 1}, costs)
	if p.Spot.Type != "deep" || p.Spot.Count != 225 || p.Gateways.Type != "small" {
		t.Errorf("%+v", p)
	}
}

func TestAFileChangesOnlyWhatItNames(t *testing.T) {
	defaults, _ := ReadCosts(nil)
	costs, err := ReadCosts([]byte("\ufeffzone_gb: 0\r\noperation:\r\n  spot_us: 5\r\n"))
	if err != nil || costs.ZoneGB != 0 || costs.Operation.SpotMicros != 5 || costs.Operation.ZoneBytes != defaults.Operation.ZoneBytes || len(costs.Machines) < 2 {
		t.Errorf("%+v, %v", costs, err)
	}
}

func TestBadInputIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"zone_bg: 1":                      "zone_bg not found",
		"zone_gb: $0.02":                  "line 1",
		"zone_gb: .nan":                   "from 0",
		"machines: []":                    "no machines",
		"machines: [{name: a, cores: 2}]": "machine 1",
		"zone_gb: 1\n---\nzone_gb: 2":     "more than one",
		"zone_gb: 1\n---\n[":              "more than one",
		"zone_gb: 0474":                   "leading zero",
	} {
		_, err := ReadCosts([]byte(text))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
	costs, _ := ReadCosts(nil)
	for _, need := range []Need{{0, 1, 1, 1}, {2e15, 1, 1, 1}, {1, 0.5, 1, 1}, {1, 1, -1, -1}, {1, 1, 1, 2}, {1, 1, math.NaN(), 0}} {
		_, err := Make(need, costs)
		if err == nil {
			t.Errorf("%v was taken", need)
		}
	}
}
