// Package acl has a gateway's users: who they are, how they log in, what they have been denied, and their load.
// What each may do is a command.Rights, since nodes check that too. It does no I/O and reads no clock.
package acl

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// Default is the user of an AUTH that names none. If it needs no password, connections start as it.
const Default = "default"

// Digest is the SHA-256 of a password.
type Digest = [sha256.Size]byte

// User never changes once it is in a Directory.
type User struct {
	Name string
	*command.Rights
	// Load is shared with the earlier users of that name.
	Load *Load

	on, anyPassword bool
	passwords       []Digest
}

// Owner returns the default user with every right, which is all that a password file describes. With no password it takes any.
func Owner(passwords []Digest) *User {
	u, err := parseUser([]string{"user", Default, "on", "~*", "&*", "+@all"}, 0)
	if err != nil {
		panic(err)
	}
	u.passwords, u.anyPassword = slices.Compact(slices.Clone(passwords)), len(passwords) == 0
	return u
}

// Accepts takes a time that tells nothing of some passwords, not even their lengths.
func Accepts(passwords []Digest, given Digest) bool {
	matches := 0
	for _, known := range passwords {
		matches |= subtle.ConstantTimeCompare(given[:], known[:])
	}
	return matches == 1
}

// Token returns what stands in the shards for one of the user's request tokens. No two users have one in common.
// The default user shares its tokens with the Go client, but for those that look like another's.
func (u *User) Token(token []byte) []byte {
	if u.Name == Default && (token[0] != 0 || len(token) != 1+sha256.Size) {
		return token
	}
	sum := sha256.Sum256(slices.Concat([]byte(u.Name+" "), token))
	return append([]byte{0}, sum[:]...)
}

// String returns the user's line in ACL LIST.
func (u *User) String() string {
	text := "user " + u.Name + map[bool]string{true: " on", false: " off"}[u.on]
	if u.anyPassword {
		text += " nopass"
	}
	for _, digest := range u.passwords {
		text += fmt.Sprintf(" #%x", digest)
	}
	return text + " " + u.Rights.String()
}

// Users are those of one moment, by name.
type Users map[string]*User

// LogIn returns the user, or nil unless it is on and has the password. The zero Digest stands for none given.
func (us Users) LogIn(name string, password Digest) *User {
	if u := us[name]; u != nil && u.on && (u.anyPassword || (Accepts(u.passwords, password) && password != Digest{})) {
		return u
	}
	return nil
}

// Names returns them in order.
func (us Users) Names() []string { return slices.Sorted(maps.Keys(us)) }
