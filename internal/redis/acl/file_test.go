package acl

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
)

func TestAFileFromAnyEditorIsRead(t *testing.T) {
	users, err := Parse(fmt.Sprintf("\uFEFF# teams\r\n\r\nuser a on >one >two <one #%x ~k\r\n  user b\t>two\r\n", sha256.Sum256([]byte("three"))), 0)
	if err != nil {
		t.Fatal(err)
	}
	for login, want := range map[[2]string]bool{{"a", "one"}: false, {"a", "two"}: true, {"a", "three"}: true, {"b", "two"}: false, {Default, ""}: false} {
		if got := users.LogIn(login[0], sha256.Sum256([]byte(login[1]))) != nil; got != want {
			t.Errorf("logging in as %q: %v", login, got)
		}
	}
}

func TestABadLineIsNamedAndNotRepeated(t *testing.T) {
	for _, line := range []string{
		"hunter2", "user", "user a", "user b hunter2", "user b >hunter2", "user b +hunter2", "user b -@hunter2", "user b -config|hunter2", "user b -select|0",
		"user b %X~hunter2", "user b ~* ~hunter2", "user b (+get", "user b (>hunter2hunter2)", "user b # hunter2", "user b <hunter2", "user b on nopass",
		"user b -monitr", "user b -client|kil", "user b -debug|hunter2", "user b -monitor)", "user b db=1", "user b ~\x00", "user \xff", "user b " + strings.Repeat("+get ", command.MaxRulesBytes),
	} {
		if _, err := Parse("user a\n\n"+line, 12); err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%.40q gave %v", line, err)
		}
	}
	if _, err := Parse("# nobody\n", 0); err == nil {
		t.Error("a file with no user was taken")
	}
}

func TestLinesMayEndWithCarriageReturnsAlone(t *testing.T) {
	users, err := Parse("# teams\ruser a on >one\ruser b on >two\r", 0)
	if len(users) != 2 {
		t.Errorf("got %d users: %v", len(users), err)
	}
}

func TestRulesAboutAbsentCommandsChangeNothing(t *testing.T) {
	users, err := Parse("user plain ~a* +get (~b* +set)\n"+
		"user full ~a* +LATENCY +get -monitor +client|pause +debug|sleep -@json (+bgsave ~b* +set -config|rewrite)", 0)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := users["full"].Rights.String(), users["plain"].Rights.String(); got != want {
		t.Errorf("the rights are %q, not %q", got, want)
	}
}

func TestEveryCommandOfRealServersMayBeNamed(t *testing.T) {
	for _, program := range rdbtest.Programs() {
		server := rdbtest.Start(t, program, "")
		if server.Version < 7 { // it has no COMMAND LIST
			continue
		}
		names := server.Do("command", "list").([]any)
		for _, category := range server.Do("acl", "cat").([]any) {
			names = append(names, fmt.Sprint("@", category))
		}
		for _, name := range names {
			if _, err := Parse(fmt.Sprintf("user a +%s -%[1]s", name), 0); err != nil {
				t.Errorf("%s has %s: %v", program, name, err)
			}
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	users, _ := Parse("user u %R~prices:* ~session:* ~cart:* +@all -@dangerous", 0)
	user, args := users["u"], command.Words("set", "cart:{1234567}", "v")
	for spec := command.Lookup(args[0]); b.Loop(); {
		if user.Check(spec, args) != nil {
			b.Fatal("denied")
		}
	}
}
