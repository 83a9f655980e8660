package credentials

import (
	"errors"
	"fmt"
	"sync"

	"github.com/spotkv/spotkv/internal/redis/acl"
)

const maxUsersBytes = 1 << 20

// Users are a gateway's: those of a file, and the default one if that has Passwords. With neither, anyone may do anything.
type Users struct {
	*acl.Directory
	path      string
	passwords *Passwords

	mu sync.Mutex
	// text is the last good one of the file, and least the length that its passwords need.
	text  string
	least int
}

// UsersOf returns those of a gateway with no file of users. The passwords may be nil.
func UsersOf(passwords *Passwords) *Users {
	return &Users{Directory: acl.NewDirectory(acl.Users{acl.Default: passwords.owner()}), passwords: passwords}
}

// LoadUsers is UsersOf with a file too, unless its name is empty.
func LoadUsers(path string, passwords *Passwords) (*Users, error) {
	u := &Users{Directory: acl.NewDirectory(nil), path: path, passwords: passwords}
	return u, u.Reload()
}

// Reload reads the file again, and takes the passwords as they now are. If the file is bad, its earlier users stand.
func (u *Users) Reload() (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	var text string
	if u.path != "" {
		text, err = readFile(u.path, maxUsersBytes)
	}
	if err == nil {
		err = u.set(text, u.least)
	}
	if err != nil {
		_ = u.set(u.text, u.least) // for the passwords' sake. It fails only at the start
		return fmt.Errorf("read the users in %s: %w", u.path, err)
	}
	return nil
}

func (u *Users) set(text string, least int) (err error) {
	users := acl.Users{}
	if u.path != "" {
		if users, err = acl.Parse(text, least); err != nil {
			return err
		}
	}
	if u.passwords != nil && users[acl.Default] != nil {
		return errors.New("it has the user default, which the gateway's password is for: give only one of them")
	} else if u.passwords != nil || u.path == "" {
		users[acl.Default] = u.passwords.owner()
	}
	u.text, u.least = text, least
	u.Replace(users)
	return nil
}

// Expose is Passwords.Expose for every user.
func (u *Users) Expose() error {
	if u.passwords != nil || u.path == "" {
		if err := u.passwords.Expose(); err != nil {
			return fmt.Errorf("%w: give --password-file or --users-file, or set SPOTKV_PASSWORD", err)
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if err := u.set(u.text, minPasswordBytes); err != nil {
		return fmt.Errorf("%s does not suit it: %w", u.path, err)
	}
	return nil
}

func (p *Passwords) owner() *acl.User {
	if p == nil {
		return acl.Owner(nil)
	}
	return acl.Owner(*p.digests.Load())
}
