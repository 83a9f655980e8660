package command

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"strconv"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

func parseInt(arg []byte) (int64, error) {
	if n, ok := resp.ParseInt(arg); ok {
		return n, nil
	}
	return 0, ErrNotInt
}

func parseIntIn(arg []byte, least, most int64) (int64, error) {
	n, err := parseInt(arg)
	if err == nil && (n < least || n > most) {
		err = Errorf("value is out of range, value must between %d and %d", least, most)
	}
	return n, err
}

// parseAtLeast has one message for whatever is wrong.
func parseAtLeast(arg []byte, least int64, message string) (int64, error) {
	if n, ok := resp.ParseInt(arg); ok && n >= least {
		return n, nil
	}
	return 0, Errorf("%s", message)
}

// parseCount reads how many members to pop, which is one if there is no argument.
func parseCount(rest Args) (int64, error) {
	switch len(rest) {
	case 0:
		return 1, nil
	case 1:
		return parseAtLeast(rest[0], 0, "value is out of range, must be positive")
	}
	return 0, ErrSyntax
}

// parseEither reports whether an argument is the second of two words.
func parseEither(arg []byte, first, second string) (bool, error) {
	if !Is(arg, first) && !Is(arg, second) {
		return false, ErrSyntax
	}
	return Is(arg, second), nil
}

// setFlag sets the flag of the word that an argument spells, and reports whether there is one.
func setFlag(arg []byte, words []string, flags ...*bool) bool {
	for i, word := range words {
		if Is(arg, word) {
			*flags[i] = true
			return true
		}
	}
	return false
}

// parseScore refuses a number that is too large or too small for a float64.
func (x *Request) parseScore(text []byte) (float64, bool) {
	f, ok := x.parseLooseScore(text)
	digits, _, _ := bytes.Cut(bytes.ToLower(text), []byte("e"))
	rounded := (f == 0 || math.IsInf(f, 0)) && bytes.ContainsAny(digits, "123456789")
	return f, ok && len(text) > 0 && !rounded
}

// parseLooseScore reads the end of a range, where an empty text is zero. It reads nothing once the request must not go on.
func (x *Request) parseLooseScore(text []byte) (float64, bool) {
	if len(text) == 0 {
		return 0, true
	}
	if len(text) >= floatMaxText || bytes.ContainsAny(text, "xX_") || x.Exceeded() != nil {
		return 0, false
	}
	f, err := parseDouble(text)
	x.payForNumber(text, f)
	return f, (err == nil || errors.Is(err, strconv.ErrRange)) && !math.IsNaN(f)
}

// quickBytes is the most that a numeral has which is not long.
const quickBytes = 32

// parseDouble is strconv.ParseFloat, which takes five times as long for a short numeral that may be subnormal.
func parseDouble(text []byte) (float64, error) {
	at := bytes.IndexAny(text, "eE")
	if at > 0 && len(text) <= quickBytes && len(bytes.Trim(text[:at], "+-.0123456789")) == 0 {
		if exponent, ok := resp.ParseInt(text[at+1:]); ok && -360 < exponent && exponent < -307 {
			if exact, ok := new(big.Rat).SetString(string(text)); ok && exact.Sign() != 0 {
				f, _ := exact.Float64()
				return f, nil
			}
		}
	}
	return strconv.ParseFloat(string(text), 64)
}

// payForNumber counts the work of a numeral that is long or extreme. Those are converted in long arithmetic, up to some hundred times slower.
func (x *Request) payForNumber(text []byte, f float64) {
	const leastQuick, slowWork, bytesPerWork = 1e-300, 20, 16
	rounded := (f == 0 || math.IsInf(f, 0)) && bytes.ContainsAny(text, "eE")
	if len(text) > quickBytes || rounded || (f != 0 && math.Abs(f) < leastQuick) {
		x.Work += slowWork + len(text)/bytesPerWork
	}
}
