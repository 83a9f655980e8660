package provider

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// backUp runs `spotkv backup` on a machine until it ends, and throws the result away.
func (f *fleet) backUp(on *machine) error {
	to := filepath.Join(f.opts.Dir, imagesDir, "backup-"+rand.Text())
	cmd := exec.Command(f.opts.Binary, "backup", "--seed", strings.Join(f.seeds, ","), "--secret-file", f.secretPath(), "--zone", on.spec.Zone, "--to", to)
	var output bytes.Buffer
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = cleanEnviron(), &output, &output, dieWithParent()
	err := f.net.Enter(on.host, cmd.Start)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		err = fmt.Errorf("back up: %w: %s", err, lastLine(output.Bytes()))
	}
	return errors.Join(err, f.trash.discard(to))
}
