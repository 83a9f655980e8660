package main

import (
	"fmt"
	"regexp"

	"github.com/spotkv/spotkv/internal/lab/report"
)

type simSecondsCommand struct {
	Report string `arg:"" help:"A JSON report, from sim run or sim merge."`
	Kinds  string `placeholder:"REGEXP" help:"The kinds to show, such as 'gateway.*ping' (default: the twelve that vary most)."`
	Frames bool   `help:"Count frames by their first message, instead of messages."`
}

func (c *simSecondsCommand) Run() error {
	kinds, err := regexp.Compile(c.Kinds)
	if err != nil {
		return fmt.Errorf("--kinds: %w", err)
	}
	r, err := report.Load(c.Report)
	if err != nil {
		return err
	}
	fmt.Printf("%s\n%s", r.SecondsTable(), r.KindsTable(kinds, c.Frames))
	return nil
}
