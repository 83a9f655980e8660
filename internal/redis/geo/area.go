package geo

import (
	"cmp"
	"math"
	"slices"
)

// Area is a shape to search in.
type Area struct {
	// Centre is what distances are measured from.
	Centre Point
	// least and most are the corners of a box around it. Their longitudes may be past the date line.
	least, most Point
	// has is given the places in that box, each with its distance.
	has func(p Point, distance float64) bool
}

// Circle takes a radius in metres.
func Circle(centre Point, radius float64) Area {
	return around(centre, radius, radius, func(_ Point, distance float64) bool { return distance <= radius })
}

// Box takes metres. Its width is measured at each place's own latitude.
func Box(centre Point, width, height float64) Area {
	return around(centre, width/2, height/2, func(p Point, _ float64) bool {
		corner := Point{centre.Longitude, p.Latitude}
		return corner.Distance(centre) <= height/2 && p.Distance(corner) <= width/2
	})
}

// around bounds an area by how many metres it reaches from its centre. A degree of longitude is shortest at the edge nearer to a pole.
func around(centre Point, east, north float64, has func(Point, float64) bool) Area {
	const slack = 1e-6 // degrees, for rounding
	tall, wide := north/earthRadius/radians+slack, float64(maxLongitude)
	sine := math.Sin(min(east/earthRadius, math.Pi)/2) / math.Cos(min(math.Abs(centre.Latitude)+tall, maxLatitude)*radians)
	if sine < 1 {
		wide = 2*math.Asin(sine)/radians + slack
	}
	return Area{centre, Point{centre.Longitude - wide, centre.Latitude - tall}, Point{centre.Longitude + wide, centre.Latitude + tall}, has}
}

// Polygon has edges that are straight in degrees, and that do not cross the date line.
func Polygon(corners []Point) Area {
	a := Area{least: corners[0], most: corners[0]}
	var x, y, z float64
	for _, c := range corners {
		a.least = Point{min(a.least.Longitude, c.Longitude), min(a.least.Latitude, c.Latitude)}
		a.most = Point{max(a.most.Longitude, c.Longitude), max(a.most.Latitude, c.Latitude)}
		up, out := math.Sincos(c.Latitude * radians)
		x, y, z = x+out*math.Cos(c.Longitude*radians), y+out*math.Sin(c.Longitude*radians), z+up
	}
	a.Centre = Point{math.Atan2(y, x) / radians, math.Atan2(z, math.Hypot(x, y)) / radians}
	a.has = func(p Point, _ float64) (inside bool) { // if a line from it to the east crosses an odd number of edges
		from := corners[len(corners)-1]
		for _, to := range corners {
			if (from.Latitude > p.Latitude) != (to.Latitude > p.Latitude) &&
				p.Longitude < to.Longitude+(from.Longitude-to.Longitude)*(p.Latitude-to.Latitude)/(from.Latitude-to.Latitude) {
				inside = !inside
			}
			from = to
		}
		return inside
	}
	return a
}

// Locate reports whether a place is in the area, and if so how many metres from its centre.
func (a *Area) Locate(p Point) (distance float64, within bool) {
	east := p.Longitude - a.least.Longitude
	if east -= 360 * math.Floor(east/360); east > a.most.Longitude-a.least.Longitude || p.Latitude < a.least.Latitude || p.Latitude > a.most.Latitude {
		return 0, false
	}
	distance = a.Centre.Distance(p)
	return distance, a.has(p, distance)
}

// Scores are those from Lo up to Hi.
type Scores struct{ Lo, Hi uint64 }

// coverSide is about the most squares that a cover has each way. More fit it closer, but each takes a search.
const coverSide = 3

// Cover returns ranges of scores, rising and apart, that have all of the area's places. A square
// of the grid is one range if its side is a power of two, and it starts at a multiple of that.
func (a *Area) Cover() []Scores {
	south, north := line(a.least.Latitude, maxLatitude), line(a.most.Latitude, maxLatitude)
	var all []Scores
	for _, turn := range []float64{-360, 0, 360} {
		if a.most.Longitude+turn < -maxLongitude || a.least.Longitude+turn > maxLongitude {
			continue
		}
		west, east, shift := line(a.least.Longitude+turn, maxLongitude), line(a.most.Longitude+turn, maxLongitude), 0
		for (east>>shift-west>>shift+1)*(north>>shift-south>>shift+1) > coverSide*coverSide {
			shift++
		}
		for column := west >> shift; column <= east>>shift; column++ {
			for row := south >> shift; row <= north>>shift; row++ {
				all = append(all, Scores{cell(column, row) << (2 * shift), (cell(column, row) + 1) << (2 * shift)})
			}
		}
	}
	slices.SortFunc(all, func(a, b Scores) int { return cmp.Compare(a.Lo, b.Lo) })
	joined := all[:1]
	for _, next := range all[1:] {
		if last := &joined[len(joined)-1]; next.Lo <= last.Hi {
			last.Hi = max(last.Hi, next.Hi)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
