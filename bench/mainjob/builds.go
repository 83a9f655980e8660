//go:build linux

package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// build is a program to measure.
type build struct {
	// name is as the user gave it.
	name, program string
	variables     []string
}

// build finds or compiles the program that a name stands for.
func (o *options) build(ctx context.Context, name string) (build, error) {
	words := strings.Split(name, "@")
	source := words[0]
	b := build{name: name, variables: words[1:], program: filepath.Join(o.Out, "spotkv-"+url.PathEscape(source))}
	err := os.MkdirAll(o.Out, 0o755)
	if err != nil || exists(b.program) {
		return b, err
	}
	info, err := os.Stat(source)
	switch {
	case err != nil:
		err = compileCommit(ctx, source, b.program)
	case info.IsDir():
		err = compile(ctx, source, b.program)
	default:
		b.program, err = filepath.Abs(source)
	}
	return b, err
}

func compileCommit(ctx context.Context, commit, program string) error {
	tree, err := os.MkdirTemp("", "mainjob-tree-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(tree)
	archive := filepath.Join(tree, "tree.tar")
	if err := command(ctx, "git", "archive", "--output", archive, "--end-of-options", commit); err != nil {
		return fmt.Errorf("it is no file or folder, and as a commit: %w", err)
	}
	if err := command(ctx, "tar", "-xf", archive, "-C", tree); err != nil {
		return err
	}
	return compile(ctx, tree, program)
}

func compile(ctx context.Context, tree, program string) error {
	return command(ctx, "go", "-C", tree, "build", "-o", program, "./cmd/spotkv")
}

func command(ctx context.Context, name string, args ...string) error {
	out, err := exec.CommandContext(ctx, name, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, strings.TrimSpace(string(out)))
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
