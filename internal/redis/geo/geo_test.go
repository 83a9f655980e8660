package geo

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestACoverMissesNoPlace(t *testing.T) {
	random, found := rand.New(rand.NewPCG(1, 0)), 0
	near := func(p Point, degrees float64) Point {
		return At(Point{math.Remainder(p.Longitude+degrees*random.NormFloat64(), 360), p.Latitude + degrees*random.NormFloat64()}.Score())
	}
	for i := range 4000 {
		metres := math.Pow(10, 7.5*random.Float64())
		centre := near([]Point{{}, {180, 85}, {-180, -60}, {13, 38}}[i%4], metres/1e5)
		corners := []Point{near(centre, metres/1e5), near(centre, metres/1e5), near(centre, metres/1e5)}
		for _, a := range []Area{Circle(centre, metres), Box(centre, metres, metres*random.ExpFloat64()), Polygon(corners)} {
			cover := a.Cover()
			for range 30 {
				p := near(centre, metres/1e5*random.ExpFloat64())
				if !a.has(p, a.Centre.Distance(p)) {
					continue
				}
				_, within := a.Locate(p)
				if found++; !within || !slices.ContainsFunc(cover, func(s Scores) bool { return s.Lo <= p.Score() && p.Score() < s.Hi }) {
					t.Fatalf("%v is missed, within %.1f m of %v", p, metres, centre)
				}
			}
		}
	}
	if found < 50_000 {
		t.Errorf("only %d places were within", found)
	}
}
