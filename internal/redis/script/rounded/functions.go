package rounded

import "math"

// Steps is about what one of these functions takes, in units of 10 ns.
const Steps = 80

var (
	ln2    = wide{math.Ln2, math.Ln2 - 0x1.62e42fefa39efp-1}
	ln10   = log(10)
	halfPi = wide{math.Pi / 2, math.Pi/2 - 0x1.921fb54442d18p0}

	// Invalid is the NaN that x86 makes, which prints as "-nan".
	Invalid = math.Copysign(math.NaN(), -1)
)

func finite(x float64) bool { return !math.IsInf(x, 0) && !math.IsNaN(x) }

// exp returns e^x as (1 + fraction) * 2^exponent.
func exp(x wide) (fraction wide, exponent int) {
	k := math.Round(x.hi / math.Ln2)
	r := x.minus(ln2.times(of(k)))
	return r.times(series(r, 1, 1, 20)), int(k)
}

func expRounded(x wide) float64 {
	if math.Abs(x.hi) > 750 {
		return math.Exp(x.hi)
	}
	fraction, exponent := exp(x)
	return math.Ldexp(fraction.plus(of(1)).hi, exponent)
}

// log improves Go's logarithm of a positive number by a step of Newton's method.
func log(x float64) wide {
	m, k := math.Frexp(x)
	if m < math.Sqrt2/2 {
		m, k = 2*m, k-1
	}
	guess := of(math.Log(m))
	fraction := guess.negated().times(series(guess.negated(), 1, 1, 20))
	return guess.plus(fraction.times(of(m)).plus(of(m - 1))).plus(ln2.times(of(float64(k))))
}

// Exp returns e^x.
func Exp(x float64) float64 {
	if math.IsNaN(x) {
		return x
	}
	return expRounded(of(x))
}

// Log returns the natural logarithm.
func Log(x float64) float64 {
	switch {
	case x < 0:
		return Invalid
	case x == 0 || !finite(x):
		return math.Log(x)
	}
	return log(x).hi
}

// Log10 returns the logarithm to base 10.
func Log10(x float64) float64 {
	if x <= 0 || !finite(x) {
		return math.Log(x)
	}
	return log(x).over(ln10).hi
}

// isEasyPower reports whether multiplying gives x^y with at most one rounding.
func isEasyPower(x, y float64) bool {
	_, bits := math.Frexp(x)
	whole := y == math.Trunc(y) && y >= 0
	return y == 0 || y == 1 || y == 2 || (whole && x == 2) || (whole && x == math.Trunc(x) && float64(bits)*y <= 53)
}

// PowSteps is Steps for Pow.
func PowSteps(x, y float64) int {
	if isEasyPower(x, y) {
		return 5
	}
	return Steps
}

// Pow returns x^y.
func Pow(x, y float64) float64 {
	switch {
	case x == 1 || y == 0:
		return 1
	case math.IsNaN(x) || math.IsNaN(y):
		return x + y
	case x == 0 || !finite(x) || !finite(y) || isEasyPower(x, y):
		return math.Pow(x, y)
	case x < 0 && y != math.Trunc(y):
		return Invalid
	case x < 0 && math.Mod(y, 2) != 0:
		return -Pow(-x, y)
	}
	logarithm := log(math.Abs(x))
	if rough := logarithm.hi * y; math.Abs(rough) > 750 {
		return math.Exp(rough)
	}
	return expRounded(logarithm.times(of(y)))
}

// sinCos works for angles up to maxAngle, past which halfPi has too few bits.
func sinCos(x float64) (sin, cos wide) {
	quarters := math.Round(x / halfPi.hi)
	r := of(x).minus(of(halfPi.hi).times(of(quarters))).minus(of(halfPi.lo).times(of(quarters)))
	square := r.times(r).negated()
	sin, cos = r.times(series(square, 1, 2, 13)), series(square, 0, 2, 13)
	for range int64(quarters) & 3 {
		sin, cos = cos, sin.negated()
	}
	return sin, cos
}

const maxAngle = 1 << 40

func circular(x float64, rough func(float64) float64, pick func(sin, cos wide) wide) float64 {
	switch {
	case math.IsNaN(x):
		return x
	case math.IsInf(x, 0):
		return Invalid
	case x == 0 || math.Abs(x) > maxAngle:
		return rough(x)
	}
	return pick(sinCos(x)).hi
}

// Sin returns the sine.
func Sin(x float64) float64 { return circular(x, math.Sin, func(sin, _ wide) wide { return sin }) }

// Cos returns the cosine.
func Cos(x float64) float64 { return circular(x, math.Cos, func(_, cos wide) wide { return cos }) }

// Tan returns the tangent.
func Tan(x float64) float64 { return circular(x, math.Tan, wide.over) }

// angle improves Go's angle of the point (x, y) by the tangent of its error.
func angle(y, x wide) float64 {
	if math.IsNaN(x.hi) || math.IsNaN(y.hi) {
		return x.hi + y.hi
	}
	guess := math.Copysign(math.Atan2(y.hi, x.hi), y.hi)
	if math.Abs(guess) < 0x1p-900 || !finite(x.hi) || !finite(y.hi) || y.hi == 0 {
		return guess
	}
	_, size := math.Frexp(max(math.Abs(x.hi), math.Abs(y.hi)))
	x, y = x.scaled(-size), y.scaled(-size)
	sin, cos := sinCos(guess)
	return guess + y.times(cos).minus(x.times(sin)).hi/x.times(cos).plus(y.times(sin)).hi
}

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 { return angle(of(y), of(x)) }

// Atan returns the inverse tangent.
func Atan(x float64) float64 { return Atan2(x, 1) }

// otherLeg returns the square root of 1 - x².
func otherLeg(x float64) wide {
	if math.Abs(x) > 1 {
		return of(math.NaN())
	}
	return sum(1, -x).times(sum(1, x)).sqrt()
}

// Asin returns the inverse sine.
func Asin(x float64) float64 { return angle(of(x), otherLeg(x)) }

// Acos returns the inverse cosine.
func Acos(x float64) float64 { return angle(otherLeg(x), of(x)) }

// hyperbolic returns twice the sinh and cosh of |x|, both divided by 2^exponent.
func hyperbolic(x float64) (sinh, cosh wide, exponent int) {
	fraction, exponent := exp(of(min(math.Abs(x), 750)))
	up := fraction.plus(of(1))
	down := of(1).over(up).scaled(-2 * exponent)
	if exponent == 0 { // subtracting would cancel the digits
		return fraction.plus(fraction.over(up)), up.plus(down), 0
	}
	return up.minus(down), up.plus(down), exponent
}

// Sinh returns the hyperbolic sine.
func Sinh(x float64) float64 {
	sinh, _, exponent := hyperbolic(x)
	return math.Copysign(math.Ldexp(sinh.hi, exponent-1), x)
}

// Cosh returns the hyperbolic cosine.
func Cosh(x float64) float64 {
	if math.IsNaN(x) {
		return x
	}
	_, cosh, exponent := hyperbolic(x)
	return math.Ldexp(cosh.hi, exponent-1)
}

// Tanh returns the hyperbolic tangent.
func Tanh(x float64) float64 {
	sinh, cosh, _ := hyperbolic(x)
	return math.Copysign(sinh.over(cosh).hi, x)
}
