// Package rounded has elementary functions whose results are, but for about one
// in a billion, the nearest float64 to the true value. The C library under Valkey
// nearly always gives that one. Go's functions are often a unit or more away,
// which scripts notice: there, the logarithm of 1000 to base 10 is under 3.
package rounded

import "math"

// wide is a number of about 106 bits, as the sum of two float64s.
type wide struct{ hi, lo float64 }

func of(x float64) wide { return wide{hi: x} }

// sum adds exactly.
func sum(a, b float64) wide {
	s := a + b
	fromB := s - a
	return wide{s, (a - (s - fromB)) + (b - fromB)}
}

func (a wide) plus(b wide) wide {
	s := sum(a.hi, b.hi)
	return sum(s.hi, s.lo+(a.lo+b.lo))
}

func (a wide) negated() wide     { return wide{-a.hi, -a.lo} }
func (a wide) minus(b wide) wide { return a.plus(b.negated()) }

func (a wide) times(b wide) wide {
	p := float64(a.hi * b.hi)
	return sum(p, math.FMA(a.hi, b.lo, math.FMA(a.lo, b.hi, math.FMA(a.hi, b.hi, -p))))
}

func (a wide) over(b wide) wide {
	q := a.hi / b.hi
	return sum(q, a.minus(b.times(of(q))).hi/b.hi)
}

func (a wide) scaled(exponent int) wide {
	return wide{math.Ldexp(a.hi, exponent), math.Ldexp(a.lo, exponent)}
}

func (a wide) sqrt() wide {
	root := math.Sqrt(a.hi)
	if root == 0 {
		return wide{}
	}
	return sum(root, a.minus(of(root).times(of(root))).hi/(2*root))
}

// inverseFactorials[n] is 1/n!.
var inverseFactorials = func() (table [28]wide) {
	table[0] = of(1)
	for n := 1; n < len(table); n++ {
		table[n] = table[n-1].over(of(float64(n)))
	}
	return table
}()

// series returns 1/first! + x/(first+stride)! + x²/(first+2 stride)! + ..., to that many terms.
func series(x wide, first, stride, terms int) (total wide) {
	for i := terms - 1; i >= 0; i-- {
		total = total.times(x).plus(inverseFactorials[first+i*stride])
	}
	return total
}
