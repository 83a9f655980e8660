package script

import (
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// doubleSteps is what formatDouble costs.
const doubleSteps = 20

// formatDouble spells a number as Valkey does in a command's arguments, from
// where it is stored.
func formatDouble(n float64) string {
	if name := lua.NotFinite(n); name != "" {
		return name
	}
	return resp.FormatDouble(n)
}
