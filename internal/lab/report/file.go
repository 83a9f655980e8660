package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"strings"
)

// Save writes the report as JSON to path, and as a page beside it, whose path it returns.
func (r *Report) Save(path string) (page string, err error) {
	data, err := json.Marshal(r)
	if err == nil {
		err = os.WriteFile(path, append(data, '\n'), 0o644)
	}
	if err != nil {
		return "", fmt.Errorf("save the report: %w", err)
	}
	var html bytes.Buffer
	page = strings.TrimSuffix(path, ".json") + ".html"
	if err = r.WriteHTML(&html); err == nil {
		err = os.WriteFile(page, html.Bytes(), 0o644)
	}
	if err != nil {
		return "", fmt.Errorf("save the report's page: %w", err)
	}
	return page, nil
}

// Load reads a report that Save wrote.
func Load(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load a report: %w", err)
	}
	var r Report
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &r); err != nil {
		return nil, fmt.Errorf("load the report %s: %w", path, err)
	}
	if r.Version != Version || r.Traffic == nil {
		return nil, fmt.Errorf("%s is not a report of version %d", path, Version)
	}
	return &r, nil
}
