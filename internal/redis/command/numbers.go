package command

import (
	"bytes"
	"errors"
	"math/big"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Valkey adds floats as C long doubles, which on x86 have this shape.
const (
	floatPrecision   = 64
	floatMaxExponent = 16384
	floatMaxText     = 5 << 10
	// floatWork is the cost of parsing and printing one, counted in rows.
	floatWork = 20
)

// halfLeastFloat is half of the least subnormal long double.
var halfLeastFloat = new(big.Float).SetMantExp(big.NewFloat(1), -16446)

// addInt adds to a stored number. A missing one is zero.
func addInt(stored []byte, exists bool, by int64, notInt error) (int64, error) {
	if !exists {
		return by, nil
	}
	n, ok := resp.ParseInt(stored)
	if !ok {
		return 0, notInt
	}
	if sum := n + by; (sum > n) == (by > 0) {
		return sum, nil
	}
	return 0, errOverflow
}

func parseFloat(text []byte) (*big.Float, bool) {
	if len(text) >= floatMaxText {
		return nil, false
	}
	// C takes hexadecimal, and only there an exponent of two.
	numeral, base, exponent := strings.Replace(strings.ToLower(string(text)), "infinity", "inf", 1), 10, "e"
	if strings.HasPrefix(strings.TrimLeft(numeral, "+-"), "0x") && !strings.Contains(numeral, "_") {
		base, exponent = 0, "p"
	} else if strings.Contains(numeral, "p") {
		return nil, false
	}
	f, _, err := big.ParseFloat(numeral, base, floatPrecision, big.ToNearestEven)
	// An extreme exponent gives an error, zero or infinity, whatever the digits are.
	digits, power, _ := strings.Cut(numeral, exponent)
	_, whole := new(big.Int).SetString(power, 10) // the error for its range comes before the rest is read
	if !strings.ContainsAny(digits, "123456789abcdef") && (err == nil || (errors.Is(err, strconv.ErrRange) && whole)) {
		return new(big.Float).SetPrec(floatPrecision), true
	}
	return f, err == nil && (strings.HasSuffix(numeral, "inf") || (!f.IsInf() && !overflows(f) && !underflows(f)))
}

func overflows(f *big.Float) bool { return f.MantExp(nil) > floatMaxExponent }

// underflows reports whether C would round to zero the number from which f was rounded.
func underflows(f *big.Float) bool {
	order := new(big.Float).Abs(f).Cmp(halfLeastFloat)
	return order < 0 || (order == 0 && int(f.Acc()) != -f.Sign())
}

// addFloat is addInt for decimals.
func (x *Request) addFloat(stored []byte, exists bool, by *big.Float, notFloat error) ([]byte, error) {
	if !exists {
		stored = []byte("0")
	}
	sum, ok := parseFloat(stored)
	if !ok {
		return nil, notFloat
	}
	if sum.IsInf() || by.IsInf() || overflows(sum.Add(sum, by)) {
		return nil, Errorf("increment would produce NaN or Infinity")
	}
	exponent := sum.MantExp(nil)
	x.Work += floatWork + max(exponent, -exponent)
	text := bytes.TrimSuffix(bytes.TrimRight(sum.Append(nil, 'f', 17), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	return text, nil
}
