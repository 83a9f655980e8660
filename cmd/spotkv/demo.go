package main

import (
	"context"
	_ "embed"
	"fmt"
	"os"

	"github.com/spotkv/spotkv/internal/lab/scenario"
)

//go:embed demo.yaml
var demoScenario []byte

type demoCommand struct {
	Dir          string  `placeholder:"DIR" help:"Directory for disks, logs and the report (default: a new temporary one)."`
	Seed         *uint64 `help:"Decides the events' machines and the traffic (default: a fresh one)."`
	NoNamespaces bool    `help:"Run on plain loopback, with no link limits and no cuts."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	s, err := scenario.Parse("demo.yaml", demoScenario)
	if err != nil {
		return err
	}
	if c.Dir == "" {
		if c.Dir, err = os.MkdirTemp("", "spotkv-demo-"); err != nil {
			return err
		}
	}
	fmt.Println(s.Description)
	run := simRunCommand{Dir: c.Dir, Seed: c.Seed, NoNamespaces: c.NoNamespaces, noCost: true}
	return run.play(ctx, s)
}
