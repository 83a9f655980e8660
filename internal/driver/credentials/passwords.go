// Package credentials holds a port's passwords and certificate, which can be read
// again while the port is in use.
package credentials

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"github.com/spotkv/spotkv/internal/redis/acl"
)

const (
	maxPasswordBytes = 1024
	// passwordMark begins each line of a file that has several passwords. Any text can be one, so nothing else tells it from a title.
	passwordMark = "spotkv-password:"
	// minPasswordBytes holds off loopback. It rules out what tools print for a missing value, such as None or undefined.
	minPasswordBytes = 12
	// maxPasswords is enough for a rotation.
	maxPasswords = 4
	maxFileBytes = 16 << 10
)

// Passwords are those that open a port. A nil one means that the port asks for none.
type Passwords struct {
	path    string
	digests atomic.Pointer[[][sha256.Size]byte]

	mu      sync.Mutex
	short   bool // some password has under minPasswordBytes
	exposed bool // the port is off loopback
}

var (
	errShort = fmt.Errorf("it needs a password of at least %d characters", minPasswordBytes)
	errStray = fmt.Errorf("a file has one password and nothing else, or %q before each: remove any title or markup, and join a wrapped line", passwordMark)
)

// Fixed returns a password that never changes, or nil for the empty one.
func Fixed(password string) *Passwords {
	if password == "" {
		return nil
	}
	p := &Passwords{}
	p.set([]string{password})
	return p
}

// Load returns the passwords in a file or, if none is named, the one in a variable.
func Load(path, variable string) (*Passwords, error) {
	lines, err := read(path, variable)
	if len(lines) == 0 {
		return nil, err
	}
	p := &Passwords{path: path}
	p.set(lines)
	return p, nil
}

// First returns the password that a client presents, from where Load looks.
func First(path, variable string) (string, error) {
	lines, err := read(path, variable)
	if len(lines) == 0 {
		return "", err
	}
	return lines[0], nil
}

// Reload reads the file again and returns how many passwords it has, or zero if there
// is no file. After an error the earlier passwords stand.
func (p *Passwords) Reload() (int, error) {
	if p == nil || p.path == "" {
		return 0, nil
	}
	lines, err := read(p.path, "")
	if err != nil {
		return 0, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.exposed && slices.ContainsFunc(lines, isShort) {
		return 0, fmt.Errorf("read the password in %s: the port is not on loopback, so %w", p.path, errShort)
	}
	p.set(lines)
	return len(lines), nil
}

// Expose fails unless the passwords are fit for a port off loopback, and holds later reloads to the same.
func (p *Passwords) Expose() error {
	if p == nil {
		return errors.New("it needs a password")
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.short {
		return errShort
	}
	p.exposed = true
	return nil
}

func isShort(password string) bool { return len(strings.TrimSpace(password)) < minPasswordBytes }

// set takes each line both with and without white space at its ends, which may have
// been pasted by accident here, at the client too, or on purpose.
func (p *Passwords) set(lines []string) {
	var digests [][sha256.Size]byte
	for _, line := range lines {
		digests = append(digests, sha256.Sum256([]byte(line)), sha256.Sum256([]byte(strings.TrimSpace(line))))
	}
	p.digests.Store(&digests)
	p.short = slices.ContainsFunc(lines, isShort)
}

// Accepts takes a time that tells nothing of the passwords, not even their lengths.
func (p *Passwords) Accepts(given []byte) bool {
	return p == nil || acl.Accepts(*p.digests.Load(), sha256.Sum256(given))
}

func read(path, variable string) ([]string, error) {
	text, source, err := os.Getenv(variable), variable, error(nil)
	if path != "" {
		source = path
		text, err = readFile(path, maxFileBytes)
	} else if text == "" {
		return nil, nil
	}
	var lines []string
	if err == nil && path != "" {
		lines, err = split(text)
	} else if err == nil {
		lines, err = []string{text}, check(text)
	}
	if err != nil {
		return nil, fmt.Errorf("read the password in %s: %w", source, err)
	}
	return lines, nil
}

func readFile(path string, maxBytes int) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", errors.Unwrap(err) // the caller names the file
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, int64(maxBytes)+1))
	if len(text) > maxBytes {
		err = fmt.Errorf("the file is over %d bytes", maxBytes)
	}
	return string(text), err
}

// split ignores what editors add: a byte order mark, blank lines and the ends of lines.
func split(text string) (lines []string, err error) {
	for _, line := range strings.FieldsFunc(strings.TrimPrefix(text, "\uFEFF"), func(r rune) bool { return r == '\r' || r == '\n' }) {
		if strings.TrimSpace(line) != "" {
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 {
		return nil, errors.New("the file is empty")
	} else if len(lines) > maxPasswords {
		return nil, fmt.Errorf("the file has %d lines, and may have at most %d passwords", len(lines), maxPasswords)
	}
	for i, line := range lines {
		password, marked := strings.CutPrefix(strings.TrimLeftFunc(line, unicode.IsSpace), passwordMark)
		if marked {
			lines[i] = strings.TrimPrefix(password, " ")
		}
		if err = check(lines[i]); err == nil && len(lines) > 1 && !marked {
			err = errStray
		}
		if err != nil {
			return nil, fmt.Errorf("password %d of %d: %w", i+1, len(lines), err)
		}
	}
	return lines, nil
}

// check goes by length alone. Any text can be a password, so a rule on its form would refuse some real ones.
func check(password string) error {
	switch {
	case strings.TrimSpace(password) == "":
		return errors.New("it is only white space")
	case strings.Contains(password, "\x00"):
		return errors.New("it has zero bytes; save it as UTF-8, not UTF-16")
	case len(password) > maxPasswordBytes:
		return fmt.Errorf("it is longer than %d bytes", maxPasswordBytes)
	}
	return nil
}
