package autoscale

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strconv"
	"time"
)

// Command is a Cloud that runs a shell command with more words: "groups", "grow GROUP SIZE" or "remove GROUP MACHINE".
// For the first it prints a JSON array of Group.
type Command string

// Groups implements Cloud.
func (c Command) Groups(ctx context.Context) (groups []Group, err error) {
	printed, err := c.run(ctx, "groups")
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(printed, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&groups)
	if err != nil {
		return nil, fmt.Errorf("the command printed no JSON array of groups: %w", err)
	}
	return groups, nil
}

// Grow implements Cloud.
func (c Command) Grow(ctx context.Context, group string, size int) error {
	_, err := c.run(ctx, "grow", group, strconv.Itoa(size))
	return err
}

// Remove implements Cloud.
func (c Command) Remove(ctx context.Context, group, machine string) error {
	_, err := c.run(ctx, "remove", group, machine)
	return err
}

func (c Command) run(ctx context.Context, words ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", string(c) + ` "$@"`, "sh"}, words...)...)
	var complaint bytes.Buffer
	command.Stderr = &complaint
	command.WaitDelay = time.Second // a child of the shell may keep its output open
	printed, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("the command failed (%w): %.500q", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return printed, nil
}
