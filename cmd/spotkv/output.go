package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spotkv/spotkv/internal/lab/report"
)

func printIndented(v any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(v)
}

func printLine(text string) { fmt.Println(text) }

// present prints a judged report, saves it if there is a path, and fails unless it passed.
func present(r *report.Report, path string) error {
	fmt.Printf("\n%s\n", r.Text())
	if path != "" {
		page, err := r.Save(path)
		if err != nil {
			return err
		}
		fmt.Printf("Report: %s and %s\n", path, page)
	}
	if !r.Passed {
		return fmt.Errorf("a limit did not hold (seed %d)", r.Seed)
	}
	return nil
}
