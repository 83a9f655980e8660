package main

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/lab/report"
)

type simTimeCommand struct {
	Report string `arg:"" help:"A JSON report of a run with --timesheets."`
}

func (c *simTimeCommand) Run() error {
	r, err := report.Load(c.Report)
	if err != nil {
		return err
	}
	tables, err := r.TimeTables()
	if err != nil {
		return err
	}
	fmt.Print(tables)
	return nil
}
