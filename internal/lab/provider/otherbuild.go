package provider

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/ops/admin"
)

// Another build's nodes may not speak this one's protocol. So with Options.Servers,
// that build's own commands found the cluster and ask for its status.

// runOtherBuild returns what a command of Options.Servers printed.
func (f *fleet) runOtherBuild(ctx context.Context, seeds []string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, f.opts.Servers, append(args, "--seed", strings.Join(seeds, ","), "--secret-file", f.secretPath())...)
	var complaint bytes.Buffer
	cmd.Env = cleanEnviron()
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w: %s", f.opts.Servers, args[0], err, lastLine(complaint.Bytes()))
	}
	return out, nil
}

// foundOtherBuild leaves growth at that build's default, since the first builds have no such setting.
func (f *fleet) foundOtherBuild(ctx context.Context, o admin.InitOptions) error {
	args := []string{"init", "--shards", fmt.Sprint(o.Shards), "--cells", fmt.Sprint(o.Cells), "--machines", strconv.Itoa(o.Machines)}
	if o.NoStandbys {
		args = append(args, "--no-standbys")
	}
	_, err := f.runOtherBuild(ctx, f.seeds[:1], args...)
	return err
}

func (f *fleet) statusOfOtherBuild(ctx context.Context, seeds []string) (*admin.Status, error) {
	out, err := f.runOtherBuild(ctx, seeds, "status", "--json")
	if err != nil {
		return nil, err
	}
	const untold = -1
	status := &admin.Status{}
	status.Shards.Standbys = untold
	if err := json.Unmarshal(out, status); err != nil {
		return nil, fmt.Errorf("read the status of %s: %w", f.opts.Servers, err)
	}
	if status.Shards.Standbys == untold {
		status.Shards.Standbys = 0
		status.StandbysNote = "this build has no standbys"
	}
	return status, nil
}
