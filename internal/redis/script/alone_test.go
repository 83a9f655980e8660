package script

import (
	"errors"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

func TestAnEngineAloneCompilesALongScript(t *testing.T) {
	for size, want := range map[int]error{2 * lightSourceBytes: nil, 5 * lightSourceBytes: ErrNotLight} {
		source := []byte("return 1 --" + strings.Repeat("~", size))
		if _, _, err := NewAlone().Run(Run{Source: source, Proto: resp.RESP2, Light: true}); !errors.Is(err, want) {
			t.Errorf("a light run of %d bytes got %v", size, err)
		}
	}
}
