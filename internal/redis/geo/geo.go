// Package geo has the geometry of the GEO commands. A place is stored as a score, the number
// that Redis gives it, so sorted sets of places pass between the two unchanged.
package geo

import "math"

const (
	// maxLongitude and maxLatitude bound the places that have a score, each way from zero.
	maxLongitude, maxLatitude = 180, 85.05112878
	// earthRadius is in metres, as Redis has it.
	earthRadius = 6372797.560856
	// A score interleaves the bits of a column and a row, in a grid of so many each way.
	gridSize = 1 << 26
	radians  = math.Pi / 180
)

// Point is a place, in degrees.
type Point struct{ Longitude, Latitude float64 }

// Valid reports whether the place has a score.
func (p Point) Valid() bool {
	return math.Abs(p.Longitude) <= maxLongitude && math.Abs(p.Latitude) <= maxLatitude
}

// line returns the column or row of a coordinate. The upper limit itself lies just outside the grid.
func line(degrees, limit float64) uint64 {
	return uint64((max(min(degrees, limit), -limit) + limit) / (2 * limit) * gridSize)
}

// middle is the opposite of line. Each product is rounded, so that every processor gives the same digits.
func middle(line uint64, limit float64) float64 {
	edge := func(line uint64) float64 { return float64(float64(line)/gridSize*(2*limit)) - limit }
	return min((edge(line)+edge(line+1))/2, limit)
}

var runs = [...]uint64{0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f, 0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0xffffffff}

// spread moves each bit to twice its place, and gather moves those back.
func spread(n uint64) uint64 {
	for i := len(runs) - 2; i >= 0; i-- {
		n = (n | n<<(1<<i)) & runs[i]
	}
	return n
}

func gather(n uint64) uint64 {
	n &= runs[0]
	for i, mask := range runs[1:] {
		n = (n | n>>(1<<i)) & mask
	}
	return n
}

func cell(column, row uint64) uint64 { return spread(column)<<1 | spread(row) }

// Score returns that of a valid place.
func (p Point) Score() uint64 {
	return cell(line(p.Longitude, maxLongitude), line(p.Latitude, maxLatitude))
}

// At returns the middle of the places with a score.
func At(score uint64) Point {
	return Point{middle(gather(score>>1), maxLongitude), middle(gather(score), maxLatitude)}
}

// Hash returns the standard geohash in ten letters, and a zero.
func (p Point) Hash() []byte {
	bits, hash := cell(line(p.Longitude, maxLongitude), line(p.Latitude, 90)), []byte("00000000000")
	for i := range 10 {
		hash[i] = "0123456789bcdefghjkmnpqrstuvwxyz"[bits>>(47-5*i)&31]
	}
	return hash
}

// Distance is in metres, along a great circle.
func (p Point) Distance(q Point) float64 {
	from, to := p.Latitude*radians, q.Latitude*radians
	if p.Longitude == q.Longitude {
		return earthRadius * math.Abs(to-from)
	}
	north, east := math.Sin((to-from)/2), math.Sin((q.Longitude*radians-p.Longitude*radians)/2)
	return 2 * earthRadius * math.Asin(math.Sqrt(min(north*north+math.Cos(from)*math.Cos(to)*east*east, 1)))
}
