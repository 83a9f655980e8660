package gateway

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// "LON" and "LAT" become a fresh place, so no two are equally far from a third. Without ASC or DESC, places come in any order.
var placeTemplates = []string{
	"geoadd GEO 20*PLACE", "geoadd GEO ?ZO ?ZO PLACE ?PLACE", "geoadd GEO ODDPOINT E", "geopos GEO ?E ?E", "geohash GEO ?E ?E", "geodist GEO E E ?UNIT",
	"geosearch GEO AREA SORT ?SHOW ?SHOW ?SHOW", "geosearch GEO AREA SORT ?SHOW", "geosearch GEO SORT AREAPART AREAPART ?AREAPART",
	"georadius GEO LON LAT LENGTH UNIT SORT ?SHOW ?STORE", "georadius_ro GEO LON LAT LENGTH UNIT SORT ?SHOW ?STORE",
	"georadiusbymember GEO FROMNAME LENGTH UNIT SORT ?SHOW ?STORE ?STORE", "georadiusbymember_ro GEO FROMNAME LENGTH UNIT SORT ?SHOW ?SHOW",
	"geosearchstore {t}found GEO AREA ?SORT ?SHOW", "geosearchstore {t}distances GEO AREA storedist", "zrange {t}found 0 -1 withscores",
	"eval return(#redis.call('geosearch',KEYS[1],unpack(ARGV))) 1 GEO AREA count 3 any", "zrem GEO E", "set {t}g3 V", "del {t}g3",
	// The last digits of a distance depend on the library of mathematics.
	"eval return(('%.7g'):format(redis.call('zrange',KEYS[1],-1,-1,'withscores')[2]or(0))) 1 {t}distances",
}

func init() {
	words["FROMNAME"] = memberNames()[2:] // Valkey's error would cut a name at a zero byte
	maps.Copy(phrases, map[string][]string{
		"GEO":   append(slices.Repeat([]string{"{t}g1", "{t}g2"}, 8), "{t}g3"),
		"PLACE": {"LON LAT E"}, "ODDPOINT": {"181 0", "0 -85.06", "x 1", "inf 1", "1 nan", "1"},
		"UNIT":     {"km", "km", "KM", "km", "mi", "mi", "m", "ft", "zz"},
		"LENGTH":   {"0", "1", "30", "100", "150.5", "300", "300", "700", "5000", "300000", "-1", "x"},
		"CENTRE":   {"frommember FROMNAME", "frommember FROMNAME", "fromlonlat LON LAT", "fromlonlat LON LAT", "fromlonlat LON LAT", "fromlonlat ODDPOINT"},
		"SHAPE":    {"byradius LENGTH UNIT", "bybox LENGTH LENGTH UNIT"},
		"POLYGON":  {"bypolygon 3 LON LAT LON LAT LON LAT", "bypolygon 5 LON LAT LON LAT LON LAT LON LAT LON LAT", "bypolygon I LON LAT LON LAT"},
		"AREA":     {"CENTRE SHAPE", "CENTRE SHAPE", "SHAPE CENTRE", "POLYGON"},
		"AREAPART": {"CENTRE", "SHAPE", "POLYGON", "any"}, "SORT": {"asc", "DESC"},
		"SHOW": {"withdist", "withcoord", "withhash", "count I", "count 4"}, "STORE": {"store {t}found", "storedist {t}distances"},
	})
}

func TestRepliesMatchValkeyOnPlaces(t *testing.T) {
	regions, runs := [][2]float64{{13, 38}, {179.9, -17}, {0, 0}, {-70, 62}}, 0
	compareSeeds(t, max(*seeds/4, 2), func() drawer {
		region := regions[runs%len(regions)]
		runs++
		return func(random *rand.Rand, _ bool) []string {
			args := expand(random, placeTemplates[random.IntN(len(placeTemplates))])
			region := region
			if slices.Contains(args, "bypolygon") {
				region[0] = min(region[0], 168) // neither server takes a polygon across the date line
			}
			for i, arg := range args {
				if axis := slices.Index([]string{"LON", "LAT"}, arg); axis >= 0 {
					args[i] = fmt.Sprint(math.Remainder(region[axis]+2*random.NormFloat64(), 360))
				}
			}
			return args
		}
	})
}
