package command

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/geo"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file has the GEO commands on single members. A set of places is a sorted set.

func parsePoint(x *Request, args Args) (p geo.Point, err error) {
	var ok, ok2 bool
	p.Longitude, ok = x.parseScore(args[0])
	if p.Latitude, ok2 = x.parseScore(args[1]); !ok || !ok2 {
		return p, errNotFloat
	} else if !p.Valid() {
		return p, Errorf("invalid longitude,latitude pair %s", cInfinity.Replace(fixed(p.Longitude, 6)+","+fixed(p.Latitude, 6)))
	}
	return p, nil
}

var cInfinity = strings.NewReplacer("+Inf", "inf", "-Inf", "-inf")

func fixed(f float64, decimals int) string { return strconv.FormatFloat(f, 'f', decimals, 64) }

// parseUnit returns a unit's metres.
func parseUnit(arg []byte) (float64, error) {
	for i, name := range []string{"m", "km", "ft", "mi"} {
		if Is(arg, name) {
			return []float64{1, 1000, 0.3048, 1609.34}[i], nil
		}
	}
	return 0, Errorf("unsupported unit provided. please use M, KM, FT, MI")
}

// cellOf takes a score that is no place's for the nearest that is.
func cellOf(s keyspace.Score) uint64 { return uint64(min(max(s.Float(), 0), 1<<54)) }

func placeOf(c *keyspace.Collection, name []byte) (geo.Point, bool) {
	s, ok := c.Score(name)
	return geo.At(cellOf(s)), ok
}

func replyDistance(x *Request, distance float64) error {
	x.Out = resp.AppendBulk(x.Out, fixed(distance, 4))
	return nil
}

func replyPoint(x *Request, p geo.Point) error {
	x.Out, x.Work = resp.AppendArray(x.Out, 2), x.Work+2
	for _, degrees := range []float64{p.Longitude, p.Latitude} {
		x.Out = x.proto.AppendNumeral(x.Out, resp.Double, strings.TrimSuffix(strings.TrimRight(fixed(degrees, 17), "0"), "."))
	}
	return nil
}

func geoadd(x *Request, args Args) error {
	o, rest := zaddOptions{}, args[2:]
	for len(rest) > 0 && setFlag(rest[0], []string{"nx", "xx", "ch"}, &o.nx, &o.xx, &o.ch) {
		rest = rest[1:]
	}
	if len(rest) == 0 || len(rest)%3 != 0 || (o.nx && o.xx) {
		return ErrSyntax
	}
	var pairs Args
	var scores []float64
	for ; len(rest) > 0; rest = rest[3:] {
		p, err := parsePoint(x, rest)
		if err != nil {
			return err
		}
		pairs, scores = append(pairs, nil, rest[2]), append(scores, float64(p.Score()))
	}
	return x.With(args[1], keyspace.SortedSetKind, func(c *keyspace.Collection) error { return o.apply(x, c, pairs, scores) })
}

func geopos(x *Request, c *keyspace.Collection, args Args) error {
	return x.eachName(args[2:], func(name []byte) error {
		if p, ok := placeOf(c, name); ok {
			return replyPoint(x, p)
		}
		return x.nullArray()
	})
}

func geohash(x *Request, c *keyspace.Collection, args Args) error {
	return x.eachName(args[2:], func(name []byte) error {
		p, ok := placeOf(c, name)
		return x.bulkOrNull(p.Hash(), ok)
	})
}

func geodist(x *Request, args Args) (err error) {
	unit := 1.0
	if len(args) == 5 {
		unit, err = parseUnit(args[4])
	}
	if err != nil || len(args) > 5 {
		return cmp.Or[error](err, ErrSyntax)
	}
	return x.With(args[1], keyspace.SortedSetKind, func(c *keyspace.Collection) error {
		from, ok := placeOf(c, args[2])
		to, ok2 := placeOf(c, args[3])
		if !ok || !ok2 {
			return x.null()
		}
		return replyDistance(x, from.Distance(to)/unit)
	})
}
