package gateway

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestAConnectionEndsWithItsPassword(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	write := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("spotkv-password: the-old-password\nspotkv-password: the-new-password")
	passwords, err := credentials.Load(path, "")
	if err != nil {
		t.Fatal(err)
	}
	users := credentials.UsersOf(passwords)
	addr, _ := start(t, commandtest.NewCluster(1), Options{Users: users})
	old, kept, renewed := dial(t, addr), dial(t, addr), dial(t, addr)
	old.do("auth", "the-old-password")
	renewed.do("auth", "the-old-password")
	kept.do("auth", "the-new-password")
	write("the-new-password")
	if _, err := passwords.Reload(); err != nil || users.Reload() != nil {
		t.Fatal(err)
	}
	old.send("set k leak", "set k leak")
	old.expect("-NOAUTH")
	old.expectClosed()
	renewed.send("auth the-new-password", "get k")
	renewed.expect("+OK", "nil")
	kept.send("get k")
	kept.expect("nil")
}

func TestWrongPasswordsAreSlowed(t *testing.T) {
	p, began := connect(t, Options{Users: credentials.UsersOf(credentials.Fixed("sesame"))}), time.Now()
	p.send(slices.Repeat([]string{"auth guess"}, 3)...)
	if p.expect("-WRONGPASS", "-WRONGPASS", "-WRONGPASS"); time.Since(began) < 300*time.Millisecond {
		t.Errorf("three guesses took %v", time.Since(began))
	}
}

func TestAnUnfinishedLineIsRefusedBeforeThePassword(t *testing.T) {
	p := connect(t, Options{Users: credentials.UsersOf(credentials.Fixed("sesame"))})
	p.write([]byte("echo " + strings.Repeat("x", 9<<10)))
	p.expect("-ERR Protocol error: too big inline")
}

func TestStrangersGiveWayToNewConnections(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(1), Options{MaxClients: 2, Users: credentials.UsersOf(credentials.Fixed("sesame"))})
	known := dial(t, addr)
	known.do("auth", "sesame")
	stranger := dial(t, addr)
	stranger.do("ping")
	late := dial(t, addr)
	late.send("auth sesame")
	late.expect("+OK")
	stranger.expectClosed()
	dial(t, addr).expect("-ERR max number of clients")
	known.send("ping")
	known.expect("+PONG")
}

func TestResetGivesAStrangerNoMoreTime(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, commandtest.NewCluster(1), Options{Users: credentials.UsersOf(credentials.Fixed("sesame"))})
		defer stop()
		p, began := dial(), time.Now()
		time.Sleep(clientTimeout / 2)
		p.do("reset")
		if _, _ = io.ReadAll(p); time.Since(began) > clientTimeout {
			t.Errorf("it stayed for %v", time.Since(began))
		}
	})
}
