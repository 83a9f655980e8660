package acl

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	// Each user has series of its own in the metrics.
	maxUsers     = 1000
	maxNameBytes = 128
)

// Parse reads a file in which each line is "user NAME RULE...", a comment or blank. It refuses passwords
// under some length and, unless that is zero, a user that is on and needs none. No error repeats a part of the file.
func Parse(text string, minPasswordBytes int) (Users, error) {
	users := Users{}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(text, "\uFEFF"))
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || words[0][0] == '#' {
			continue
		}
		u, err := parseUser(words, minPasswordBytes)
		switch {
		case strings.Contains(line, "\x00"):
			err = errors.New("it has zero bytes; save it as UTF-8, not UTF-16")
		case err != nil:
		case users[u.Name] != nil:
			err = errors.New("an earlier line has the same user")
		case len(users) == maxUsers:
			err = fmt.Errorf("there may be at most %d users", maxUsers)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		users[u.Name] = u
	}
	if len(users) == 0 {
		return nil, errors.New("it has no user")
	}
	return users, nil
}

// draft is a user whose line is being read.
type draft struct {
	User
	rules            command.Rules
	minPasswordBytes int
}

func parseUser(words []string, minPasswordBytes int) (_ *User, err error) {
	if len(words) < 2 || words[0] != "user" {
		return nil, errors.New("it must start with the word user and a name")
	}
	name := words[1]
	if len(name) > maxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return nil, fmt.Errorf("a name is text of at most %d bytes", maxNameBytes)
	}
	d := draft{minPasswordBytes: minPasswordBytes}
	for i, word := range words[2:] {
		if err := d.add(word); err != nil {
			return nil, fmt.Errorf("word %d: %w", i+3, err)
		}
	}
	if d.on && d.anyPassword && minPasswordBytes > 0 {
		return nil, errors.New("nopass is only for loopback")
	}
	d.Name = name
	d.Rights, err = d.rules.Of(name)
	return &d.User, err
}

func (d *draft) add(word string) error {
	switch lower := strings.ToLower(word); {
	case d.rules.Nested():
		return d.rules.Add(word)
	case lower == "on" || lower == "off":
		d.on = lower == "on"
	case lower == "nopass" || lower == "resetpass":
		d.passwords, d.anyPassword = nil, lower == "nopass"
	case lower == "reset":
		d.User, d.rules = User{}, command.Rules{}
	case lower == "sanitize-payload" || lower == "skip-sanitize-payload": // payloads are always checked
	case word[0] == '>' && len(word)-1 < d.minPasswordBytes:
		return fmt.Errorf("off loopback a password needs at least %d characters", d.minPasswordBytes)
	case word[0] == '>' || word[0] == '<':
		return d.setPassword(sha256.Sum256([]byte(word[1:])), word[0] == '>')
	case word[0] == '#' || word[0] == '!':
		digest, err := hex.DecodeString(word[1:])
		if err != nil || len(digest) != sha256.Size || word != lower {
			return errors.New("a password's hash is 64 lowercase hexadecimal characters, and a comment needs a line of its own")
		}
		return d.setPassword(Digest(digest), word[0] == '#')
	default:
		return d.rules.Add(word)
	}
	return nil
}

func (d *draft) setPassword(digest Digest, wanted bool) error {
	switch at := slices.Index(d.passwords, digest); {
	case wanted && at < 0:
		d.passwords, d.anyPassword = append(d.passwords, digest), false
	case wanted:
	case at < 0:
		return errors.New("it removes a password that the user does not have")
	default:
		d.passwords = slices.Delete(d.passwords, at, at+1)
	}
	return nil
}
