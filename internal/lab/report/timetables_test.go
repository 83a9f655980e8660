package report

import (
	"strings"
	"testing"
	"time"
)

// Ten doomed nodes give up their leaders one a second, from the notice at 20 s. The last has more, is on a starved box, and is taken with replicas.
func TestTimeTablesFindThePhasesAndTheirLastMachines(t *testing.T) {
	r := wave()
	if _, err := r.TimeTables(); err == nil {
		t.Error("a report without timesheets has tables")
	}
	r.Boxes = []BoxSheet{{Stolen: 0.02}, {Stolen: 0.5}}
	for range 99 {
		r.Boxes[0].Requests.Add(time.Millisecond)
	}
	r.Boxes[1].Requests.Add(time.Second)
	r.Boxes[1].Requests.Add(time.Second)
	for node := 1; node <= 10; node++ {
		sheet := Timesheet{Role: "spot", Box: node / 10, LinkLimit: 1000}
		for second := range 50 {
			at := float64(second)
			reading := Reading{At: time.Duration(second) * time.Second, Doomed: second >= 20, Computing: at / 4, Syncing: at / 2, LogWrites: 100 * at, BytesOut: 100 * at}
			if second < 20+node {
				reading.Leaders = float64(100 + 200*sheet.Box)
			}
			if second < 35 || node == 10 {
				reading.Replicas = 500
			}
			sheet.Readings = append(sheet.Readings, reading)
		}
		r.Timesheets = append(r.Timesheets, sheet)
	}
	tables, err := r.TimeTables()
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range []string{
		"the calm: spot 25 0 50 10 0 0 5.00",
		"doomed nodes give up the lead 10 5.0 9.0 10.0 0",
		"doomed nodes give up all replicas 10 15.0 15.0 never 1",
		"the first 90% 9 100 leaders 2 25",
		"the last 1 300 leaders 50 25",
		"the most starved tenth 1 50 0 1,000 1,000 100",
	} {
		if !strings.Contains(strings.Join(strings.Fields(tables), " "), row) {
			t.Errorf("no row %q in\n%s", row, tables)
		}
	}
}
