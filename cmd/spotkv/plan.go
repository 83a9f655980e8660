package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/spotkv/spotkv/internal/ops/estimate"
)

type planCommand struct {
	Data        string   `placeholder:"SIZE" help:"The keys and values, counted once, such as 200GB."`
	Ops         *float64 `placeholder:"N" help:"Operations a second at the peak."`
	MeanOps     *float64 `placeholder:"N" help:"Operations a second over the month (default: the peak)."`
	Compression float64  `default:"1" help:"How many times smaller the data is on disk."`
	Costs       string   `type:"existingfile" placeholder:"FILE" help:"A YAML file with your own machines, prices or costs."`
	PrintCosts  bool     `help:"Print the default costs as such a file, and do nothing else."`
	JSON        bool     `name:"json" help:"Print JSON."`
}

func (c *planCommand) Run() error {
	if c.PrintCosts {
		_, err := os.Stdout.Write(estimate.DefaultCosts)
		return err
	}
	need, err := c.need()
	if err != nil {
		return err
	}
	costs, err := c.costs()
	if err != nil {
		return fmt.Errorf("read %s: %w", c.Costs, err)
	}
	plan, err := estimate.Make(need, costs)
	if err != nil {
		return err
	}
	if c.JSON {
		return printIndented(plan)
	}
	return printEstimate(plan)
}

func (c *planCommand) need() (estimate.Need, error) {
	if c.Data == "" || c.Ops == nil {
		return estimate.Need{}, errors.New("say how much there is to hold and serve, as in --data 200GB --ops 10000")
	}
	// The parser would drop a decimal comma, and take a bare number for bytes.
	data, err := humanize.ParseBytes(c.Data)
	if err != nil || strings.Contains(c.Data, ",") || strings.Trim(c.Data, "0123456789.") == "" {
		return estimate.Need{}, fmt.Errorf("--data takes a number without commas, and a unit, such as 200GB or 1.5TB, and not %q", c.Data)
	}
	return estimate.Need{Data: float64(data), Compression: c.Compression, PeakOps: *c.Ops, MeanOps: given(c.MeanOps, *c.Ops)}, nil
}

func (c *planCommand) costs() (estimate.Costs, error) {
	if c.Costs == "" {
		return estimate.ReadCosts(nil)
	}
	text, err := os.ReadFile(c.Costs)
	if err != nil {
		return estimate.Costs{}, err
	}
	return estimate.ReadCosts(text)
}

func printEstimate(p estimate.Plan) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	row := func(name, what string, dollars float64) {
		fmt.Fprintf(table, "%s\t%s\t%10s\n", name, what, "$"+humanize.Commaf(math.Round(dollars)))
	}
	machines := func(g estimate.Group) string { return humanize.Comma(int64(g.Count)) + " " + g.Type }
	row("Spot nodes", fmt.Sprintf("%s or like types, in %d pools", machines(p.Spot), p.Pools), p.Spot.Dollars)
	row("On-demand nodes", machines(p.OnDemand), p.OnDemand.Dollars)
	row("Gateways", machines(p.Gateways)+", on demand", p.Gateways.Dollars)
	row("Between zones", "requests", p.Requests)
	row("", "copies after reclamations", p.Moves)
	row("A month", "without backups", p.Total)
	fmt.Fprintln(table, "\nThis is an estimate. `spotkv plan --print-costs` shows the default prices and costs, which --costs replaces.")
	return table.Flush()
}
