package estimate

import (
	"bytes"
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"regexp"

	"go.yaml.in/yaml/v3"
)

// DefaultCosts is the file of costs that a user's own file changes.
//
//go:embed costs.yaml
var DefaultCosts []byte

// Costs are prices, and what an operation uses. costs.yaml explains each.
type Costs struct {
	Machines   []Machine `yaml:"machines"`
	ZoneGB     float64   `yaml:"zone_gb"`
	LostAMonth float64   `yaml:"lost_a_month"`
	Operation  Operation `yaml:"operation"`
}

// Machine is a type of machine, with its prices for an hour.
type Machine struct {
	Name     string  `yaml:"name"`
	Cores    float64 `yaml:"cores"`
	DiskGB   float64 `yaml:"disk_gb"`
	Spot     float64 `yaml:"spot"`
	OnDemand float64 `yaml:"on_demand"`
}

// Operation is what one request uses.
type Operation struct {
	SpotMicros     float64 `yaml:"spot_us"`
	OnDemandMicros float64 `yaml:"on_demand_us"`
	GatewayMicros  float64 `yaml:"gateway_us"`
	ZoneBytes      float64 `yaml:"zone_bytes"`
}

// ReadCosts returns the default costs with the changes in a YAML text, which may be empty.
func ReadCosts(changes []byte) (Costs, error) {
	var costs Costs
	for _, text := range [][]byte{DefaultCosts, changes} {
		decoder := yaml.NewDecoder(bytes.NewReader(text))
		decoder.KnownFields(true)
		err := decoder.Decode(&costs)
		if err != nil && !errors.Is(err, io.EOF) {
			return costs, err
		}
		var more any
		err = decoder.Decode(&more)
		if more != nil || (err != nil && !errors.Is(err, io.EOF)) {
			return costs, errors.New("the file holds more than one YAML document")
		}
	}
	var tree yaml.Node
	return costs, cmp.Or(yaml.Unmarshal(changes, &tree), refuseOctal(&tree), costs.check())
}

var leadingZero = regexp.MustCompile(`^[-+]?0[0-9_]+$`)

// refuseOctal finds a whole number with a leading zero, which YAML would read in base 8.
func refuseOctal(node *yaml.Node) error {
	if node.Tag == "!!int" && leadingZero.MatchString(node.Value) {
		return fmt.Errorf("line %d: write %s without its leading zero", node.Line, node.Value)
	}
	for _, child := range node.Content {
		err := refuseOctal(child)
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Costs) check() error {
	if len(c.Machines) == 0 {
		return errors.New("it lists no machines")
	}
	for i, m := range c.Machines {
		if m.Name == "" || !within(1e-6, m.Cores, m.DiskGB, m.Spot, m.OnDemand) {
			return fmt.Errorf("machine %d needs a name, and cores, disk_gb, spot and on_demand above zero", i+1)
		}
	}
	op := c.Operation
	if !within(0, c.ZoneGB, c.LostAMonth, op.SpotMicros, op.OnDemandMicros, op.GatewayMicros, op.ZoneBytes) {
		return errors.New("every cost must be a number from 0 to a billion")
	}
	return nil
}

// within reports whether all values lie between least and a billion. A NaN does not.
func within(least float64, values ...float64) bool {
	for _, value := range values {
		fits := value >= least && value <= 1e9
		if !fits {
			return false
		}
	}
	return true
}
