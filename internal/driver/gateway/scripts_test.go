package gateway

import (
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/script"
)

func TestAScriptThatExistsRunsOnEveryGateway(t *testing.T) {
	backend := commandtest.NewCluster(16)
	first, _ := start(t, backend, Options{})
	second, _ := start(t, backend, Options{})
	a, b := dial(t, first), dial(t, second)
	good, broken := script.SHA([]byte("return(42)")), script.SHA([]byte("return("))
	a.send("eval return(42) 0", "eval return( 0", "script exists "+good, "script exists "+broken)
	a.expect("42", "-ERR Error compiling", "*[1]", "*[0]")
	b.send("evalsha " + good + " 0")
	b.expect("42")
}
